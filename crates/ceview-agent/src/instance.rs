//! Identifies one data directory on one machine, by facts that a copy of the disk lacks (R28).
//!
//! The directory's lock admits one process at a time. An exact copy of a machine has the same ID,
//! so only the same lock in the same boot proves that an earlier agent has ended (R33).

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use ceview_model::{InstanceId, LockId};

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
    let machine = identify_machine(root, credentials);
    Ok(InstanceId(hash_inode(&data_directory.metadata()?, machine.as_bytes())))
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

/// `/etc/machine-id` is of no use, because it is on the disk. A machine without any hardware
/// identifier is a new one after each boot.
fn identify_machine(root: &Path, credentials: Option<&Path>) -> String {
    find_permanent_mac_address(root)
        .or_else(|| read_value(&root.join("sys/firmware/devicetree/base/serial-number")))
        .or_else(|| read_value(&root.join("sys/class/dmi/id/product_uuid")))
        .or_else(|| read_value(&credentials?.join("product_uuid")).filter(|it| it != NO_CREDENTIAL))
        .or_else(|| read_value(&root.join("proc/sys/kernel/random/boot_id")))
        .unwrap_or_else(|| rand::random::<u128>().to_string())
}

/// Returns the address of the first built-in network device. One on USB, such as a modem, may be
/// absent at the next start.
fn find_permanent_mac_address(root: &Path) -> Option<String> {
    let interfaces = root.join("sys/class/net").read_dir().ok()?;
    let addresses = interfaces.filter_map(|interface| {
        let interface = interface.ok()?.path();
        let device = interface.join("device").canonicalize().ok()?;
        let is_built_in = !device.strip_prefix(root).ok()?.to_str()?.contains("/usb")
            && read_value(&interface.join("addr_assign_type"))? == PERMANENT_ADDRESS;
        is_built_in.then_some((device, read_value(&interface.join("address"))?))
    });
    addresses.min().map(|(_, address)| address)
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
