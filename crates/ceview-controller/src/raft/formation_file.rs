//! The file that binds a data directory to one boot and mount while its cluster is forming. See
//! [`super::formation`].

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::data_file::write_data_file;

/// Facts that only the running kernel holds, so that no disk image preserves them. A process in a
/// sandbox may be unable to read some.
#[derive(Debug, Default, Serialize, Deserialize)]
struct MountIdentity {
    boot_id: Option<String>,
    /// Differs between the snapshots of a btrfs subvolume.
    file_system_id: Option<String>,
    /// Rises whenever a block device gets another medium.
    disk_sequence: Option<String>,
    /// The inode of the mounted file system in sysfs, which each mount creates anew.
    mount_inode: Option<String>,
}

impl MountIdentity {
    fn read(directory: &Path) -> io::Result<Self> {
        // A sandbox can deny a fact for good. A lack of resources must not hide a mismatch.
        let read_line = |path: PathBuf| match std::fs::read_to_string(path) {
            Ok(text) => Ok(Some(text.trim().to_owned())),
            Err(error) => match Errno::from_io_error(&error) {
                Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Err(error),
                _ => Ok(None),
            },
        };
        let device = directory.metadata()?.dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let device_path = std::fs::canonicalize(format!("/sys/dev/block/{major}:{minor}")).ok();
        let find_mount = |kind| {
            let name = device_path.as_ref()?.file_name()?;
            Path::new("/sys/fs").join(kind).join(name).metadata().ok()
        };
        Ok(Self {
            boot_id: read_line("/proc/sys/kernel/random/boot_id".into())?,
            file_system_id: rustix::fs::statvfs(directory).ok().map(|it| it.f_fsid.to_string()),
            // A partition has the sequence number of its parent.
            disk_sequence: (device_path.iter().flat_map(|path| path.ancestors().take(2)))
                .find_map(|path| read_line(path.join("diskseq")).transpose())
                .transpose()?,
            mount_inode: ["ext4", "xfs"]
                .into_iter()
                .find_map(find_mount)
                .map(|it| it.ino().to_string()),
        })
    }

    fn list_facts(&self) -> [&Option<String>; 4] {
        [&self.boot_id, &self.file_system_id, &self.disk_sequence, &self.mount_inode]
    }

    fn contradicts(&self, other: &Self) -> bool {
        let mut pairs = self.list_facts().into_iter().zip(other.list_facts());
        pairs.any(|(own, other)| own.is_some() && other.is_some() && own != other)
    }
}

pub struct FormationFile {
    pub path: PathBuf,
}

impl FormationFile {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join("formation") }
    }

    fn format_current_identity(&self) -> io::Result<String> {
        let identity = MountIdentity::read(&self.path.with_file_name("."))?;
        toml::to_string(&identity).map_err(io::Error::other)
    }

    /// Binds the directory to the current boot and mount.
    pub fn bind(&self) -> io::Result<()> {
        write_data_file(&self.path, self.format_current_identity()?.as_bytes())
    }

    /// Moves an existing binding to the current boot and mount. It writes in place, because a rename
    /// would undo an operator's concurrent deletion. A torn write counts as a remount, as the old
    /// contents do.
    pub fn refresh_binding(&self) -> io::Result<()> {
        let mut file = match File::options().read(true).write(true).open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let (mut stored, current) = (Vec::new(), self.format_current_identity()?);
        file.read_to_end(&mut stored)?;
        if stored != current.as_bytes() {
            file.write_all_at(current.as_bytes(), 0)?;
            file.set_len(current.len() as u64)?;
            file.sync_all()?;
        }
        Ok(())
    }

    pub fn unbind(&self) -> io::Result<()> {
        std::fs::remove_file(&self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }

    /// Returns `false` without the file: the cluster has settled, an operator has deleted the file
    /// to confirm the disk, or a release before 0.5.0 wrote the directory.
    pub fn is_bound(&self) -> bool {
        self.path.exists()
    }

    /// Returns whether the directory is bound to another boot or mount. A damaged file counts as that.
    pub fn is_remounted(&self) -> bool {
        let matches_mount = || {
            let stored: MountIdentity =
                toml::from_str(&std::fs::read_to_string(&self.path).ok()?).ok()?;
            let current = MountIdentity::read(&self.path.with_file_name(".")).ok()?;
            // A FUSE file system need not implement `statfs`, so any one fact shows a whole file.
            let is_whole = stored.list_facts().into_iter().any(Option::is_some);
            Some(is_whole && !stored.contradicts(&current))
        };
        matches_mount() != Some(true) && self.is_bound()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_contradicting_or_damaged_file_shows_a_remount() {
        let directory = tempfile::tempdir().unwrap();
        let file = FormationFile::new(directory.path());
        assert!(!file.is_bound() && !file.is_remounted());
        file.bind().unwrap();
        assert!(file.is_bound() && !file.is_remounted());
        let current = || MountIdentity::read(directory.path()).unwrap();
        for (text, expected) in [
            (toml::to_string(&MountIdentity { boot_id: None, ..current() }).unwrap(), false),
            (
                toml::to_string(&MountIdentity { boot_id: Some("1".into()), ..current() }).unwrap(),
                true,
            ),
            (toml::to_string(&MountIdentity { file_system_id: None, ..current() }).unwrap(), false),
            (String::new(), true),
            ("boot_id = ".into(), true),
        ] {
            std::fs::write(&file.path, &text).unwrap();
            assert_eq!(file.is_remounted(), expected, "text={text:?}");
        }
    }

    #[test]
    fn a_refresh_ends_a_remount_and_creates_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let file = FormationFile::new(directory.path());
        file.refresh_binding().unwrap();
        assert!(!file.is_bound());
        std::fs::write(&file.path, format!("boot_id = \"{}\"", "1".repeat(500))).unwrap();
        file.refresh_binding().unwrap();
        assert!(file.is_bound() && !file.is_remounted());
    }
}
