//! Identifies one data directory on one machine, by facts that a copy of the disk lacks (R28).
//!
//! The directory's lock admits one process at a time. An exact copy of a machine has the same ID,
//! so only the same lock in the same boot proves that an earlier agent has ended (R33).

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use ceview_model::{InstanceId, LockId};

use crate::apps::tun::links::list_links;

/// Has the last ID. That stays valid while the machine has the identifier behind it, even if a
/// program has since set a MAC address, or another device precedes it. It proves nothing by itself.
const ID_FILE_NAME: &str = "instance-id";

const BOOT_ID_PATH: &str = "proc/sys/kernel/random/boot_id";

/// The value of `addr_assign_type` for an address that the hardware itself stores.
const PERMANENT_ADDRESS: &str = "0";

/// Only root can read `product_uuid`, so the systemd unit passes it as a credential. This is the
/// unit's default for a machine that has none.
const NO_CREDENTIAL: &str = "none";

pub fn compute_instance_id(data_directory: &Path) -> io::Result<InstanceId> {
    let credentials = std::env::var_os("CREDENTIALS_DIRECTORY").map(PathBuf::from);
    compute_instance_id_under("/".as_ref(), credentials.as_deref(), data_directory)
}

fn compute_instance_id_under(
    root: &Path,
    credentials: Option<&Path>,
    data_directory: &Path,
) -> io::Result<InstanceId> {
    let metadata = data_directory.metadata()?;
    let compute_id = |machine: &String| hash_inode(&metadata, machine.as_bytes());
    let path = data_directory.join(ID_FILE_NAME);
    let previous_id = read_value(&path).and_then(|text| text.parse().ok());
    let devices = list_network_devices(root);
    let addresses =
        devices.iter().flat_map(|it| [&it.address].into_iter().chain(&it.permanent_address));
    let boards = list_board_identifiers(root, credentials);
    if let Some(id) = addresses.chain(&boards).map(compute_id).find(|&id| Some(id) == previous_id) {
        return Ok(InstanceId(id));
    }
    // `/etc/machine-id` is of no use, because it is on the disk.
    let first_address = devices.into_iter().find(|it| it.is_permanent).map(|it| it.address);
    let Some(id) = first_address.iter().chain(&boards).map(compute_id).next() else {
        // A machine without any hardware identifier is a new one after each boot.
        let boot_id = read_value(&root.join(BOOT_ID_PATH));
        return Ok(InstanceId(compute_id(
            &boot_id.unwrap_or_else(|| rand::random::<u128>().to_string()),
        )));
    };
    if let Err(error) = crate::data_file::write_data_file(&path, id.to_string().as_bytes()) {
        tracing::debug!(%error, ?path, "cannot record the instance ID");
    }
    Ok(InstanceId(id))
}

/// Returns whether `instance` ends with this boot, because the machine under `root` has no hardware identifier.
pub fn is_limited_to_boot(instance: InstanceId, root: &Path, data_directory: &Path) -> bool {
    let inputs = data_directory.metadata().ok().zip(read_value(&root.join(BOOT_ID_PATH)));
    inputs
        .is_some_and(|(metadata, boot_id)| hash_inode(&metadata, boot_id.as_bytes()) == instance.0)
}

pub fn compute_lock_id(lock_file: &File, boot_id: u128) -> io::Result<LockId> {
    let metadata = lock_file.metadata()?;
    // A copy of the file system that is mounted in the same boot has another device number.
    let scope = [boot_id, metadata.dev().into()].map(u128::to_le_bytes);
    Ok(LockId(hash_inode(&metadata, scope.as_flattened())))
}

/// Returns a nonzero digest of the inode of `file`, which is unique within `scope`.
fn hash_inode(file: &Metadata, scope: &[u8]) -> u64 {
    // Unlike the device number, the inode and its creation time are the same after a reboot.
    let created_at = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let mut hasher = blake3::Hasher::new_derive_key("ceview instance v1");
    hasher.update(&file.ino().to_le_bytes());
    hasher.update(&created_at.unwrap_or_default().as_nanos().to_le_bytes());
    hasher.update(scope);
    let digest = *hasher.finalize().as_bytes().first_chunk().expect("a digest has 32 bytes");
    u64::from_le_bytes(digest).max(1)
}

fn list_board_identifiers(root: &Path, credentials: Option<&Path>) -> Vec<String> {
    let paths = ["sys/firmware/devicetree/base/serial-number", "sys/class/dmi/id/product_uuid"];
    let credential = credentials.and_then(|it| read_value(&it.join("product_uuid")));
    let values = paths.into_iter().filter_map(|path| read_value(&root.join(path)));
    values.chain(credential.filter(|it| it != NO_CREDENTIAL)).collect()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct NetworkDevice {
    path: PathBuf,
    address: String,
    /// The hardware stores `address`, and no program has set one.
    is_permanent: bool,
    /// What the hardware stores, if a program has set another address.
    permanent_address: Option<String>,
}

/// Lists the built-in devices in the order of their slots. One on USB, such as a modem, may be absent
/// at the next start.
fn list_network_devices(root: &Path) -> Vec<NetworkDevice> {
    let links = LazyCell::new(|| list_links().unwrap_or_default());
    let interfaces = root.join("sys/class/net").read_dir().into_iter().flatten().flatten();
    let devices = interfaces.filter_map(|entry| {
        let interface = entry.path();
        let path = interface.join("device").canonicalize().ok()?;
        let is_built_in = !path.strip_prefix(root).ok()?.to_str()?.contains("/usb");
        let is_permanent = read_value(&interface.join("addr_assign_type"))? == PERMANENT_ADDRESS;
        let find_link = || links.iter().find(|link| link.name == entry.file_name().as_bytes());
        let permanent_address =
            (!is_permanent).then(|| find_link()?.permanent_address.clone()).flatten();
        let address = read_value(&interface.join("address"))?;
        is_built_in.then_some(NetworkDevice { path, address, is_permanent, permanent_address })
    });
    BTreeSet::from_iter(devices).into_iter().collect()
}

fn read_value(path: &Path) -> Option<String> {
    Some(std::fs::read_to_string(path).ok()?.trim().into())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn write_value(root: &Path, path: &str, value: &str) {
        fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
        fs::write(root.join(path), format!("{value}\n")).unwrap();
    }

    fn add_interface(root: &Path, name: &str, device: &str, assign_type: &str) {
        write_value(root, &format!("sys/class/net/{name}/address"), name);
        write_value(root, &format!("sys/class/net/{name}/addr_assign_type"), assign_type);
        let device = root.join("sys/devices").join(device);
        fs::create_dir_all(&device).unwrap();
        std::os::unix::fs::symlink(device, root.join(format!("sys/class/net/{name}/device")))
            .unwrap();
    }

    #[test]
    fn id_survives_a_reboot_and_differs_on_a_copy_of_the_disk() {
        let root = tempfile::tempdir().unwrap();
        let root = &root.path().canonicalize().unwrap();
        let boot = |boot_id| {
            write_value(root, "proc/sys/kernel/random/boot_id", boot_id);
            compute_instance_id_under(root, None, root).unwrap()
        };
        assert_eq!(boot("1"), boot("1"));
        assert_ne!(boot("1"), boot("2"), "only hardware shows that the machine is the same");

        add_interface(root, "eth0", "pci5", PERMANENT_ADDRESS);
        let original = boot("3");
        add_interface(root, "wwan0", "pci1/usb1", PERMANENT_ADDRESS);
        add_interface(root, "random0", "pci2", "1");
        assert_eq!(boot("4"), original);
        assert_ne!(compute_instance_id_under(root, None, &root.join("sys")).unwrap(), original);
        write_value(root, "sys/class/net/eth0/address", "another machine");
        assert_ne!(boot("4"), original);
    }

    #[test]
    fn id_survives_an_address_that_a_program_sets_again() {
        let root = tempfile::tempdir().unwrap();
        let root = &root.path().canonicalize().unwrap();
        let compute_id = || compute_instance_id_under(root, None, root).unwrap();
        add_interface(root, "first0", "pci1", PERMANENT_ADDRESS);
        add_interface(root, "second0", "pci2", PERMANENT_ADDRESS);
        let original = compute_id();
        write_value(root, "sys/class/net/first0/addr_assign_type", "3");
        assert_eq!(compute_id(), original);
        write_value(root, "sys/class/net/first0/address", "another machine");
        assert_ne!(compute_id(), original);
    }

    #[test]
    fn lock_id_survives_only_a_restart_of_the_process() {
        let [lock, copy] = [0; 2].map(|_| tempfile::NamedTempFile::new().unwrap());
        let compute_id = |file: &tempfile::NamedTempFile, boot_id| {
            compute_lock_id(&file.reopen().unwrap(), boot_id).unwrap()
        };
        assert_eq!(compute_id(&lock, 1), compute_id(&lock, 1));
        assert_ne!(compute_id(&lock, 1), compute_id(&lock, 2));
        assert_ne!(compute_id(&lock, 1), compute_id(&copy, 1));
    }

    #[test]
    fn only_an_id_without_a_hardware_identifier_is_limited_to_the_boot() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path();
        let is_limited =
            || is_limited_to_boot(compute_instance_id_under(root, None, root).unwrap(), root, root);
        write_value(root, BOOT_ID_PATH, "1");
        assert!(is_limited());
        write_value(root, "sys/class/dmi/id/product_uuid", "first");
        assert!(!is_limited());
    }

    #[test]
    fn product_uuid_from_the_unit_gives_the_same_id_as_root_reads() {
        let root = tempfile::tempdir().unwrap();
        let (root, credentials) = (root.path(), root.path().join("credentials"));
        let boot = |boot_id, product_uuid| {
            write_value(root, "proc/sys/kernel/random/boot_id", boot_id);
            write_value(&credentials, "product_uuid", product_uuid);
            compute_instance_id_under(root, Some(&credentials), root).unwrap()
        };
        let unit = include_str!("../../../packaging/systemd/ceview-agent.service");
        let default = unit.lines().find_map(|it| it.strip_prefix("SetCredential=product_uuid:"));
        assert_ne!(boot("1", default.unwrap()), boot("2", default.unwrap()));
        let original = boot("1", "first");
        assert_eq!(boot("2", "first"), original);
        assert_ne!(boot("1", "second"), original);
        write_value(root, "sys/class/dmi/id/product_uuid", "first");
        assert_eq!(compute_instance_id_under(root, None, root).unwrap(), original);
    }
}
