//! Files and directories that only their owner can read.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::Path;

/// Atomically and durably replaces `path` with a file of mode 0600.
pub fn write_secret_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace_secret_file(path, |file| file.write_all(contents))
}

/// Like [`write_secret_file`], for contents that `write` produces.
pub fn replace_secret_file(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let directory = get_parent_directory(path);
    // `NamedTempFile` creates the file with mode 0600, and deletes it if a step fails.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    write(file.as_file_mut())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

/// Gives `file`, if root has created it, the owner of the file at `path`, which it will replace.
pub fn inherit_file_owner(file: &File, path: &Path) -> io::Result<()> {
    if let Ok(previous) = path.metadata()
        && previous.uid() != 0
        && file.metadata()?.uid() == 0
    {
        fchown(file, Some(previous.uid()), Some(previous.gid()))?;
    }
    Ok(())
}

/// Durably creates `path` and its missing parents with mode 0700. An existing one keeps its mode.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    let parent = get_parent_directory(path);
    if parent != path {
        create_private_directory(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn replacing_a_public_file_leaves_one_private_file() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("a/b");
        let path = directory.join("secret");
        create_private_directory(&directory).unwrap();
        std::fs::write(&path, "old").unwrap();
        write_secret_file(&path, b"new").unwrap();
        let get_mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!((get_mode(&directory), get_mode(&path)), (0o700, 0o600));
        assert_eq!(std::fs::read(&path).unwrap(), b"new");
        assert_eq!(directory.read_dir().unwrap().count(), 1);
    }
}
