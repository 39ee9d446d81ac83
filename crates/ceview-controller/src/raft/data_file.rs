//! Creates the files of a data directory, with that directory's owner.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

/// Atomically and durably replaces `path` with what `write` produces.
pub fn replace_data_file(
    path: &Path,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    ceview_proto::replace_secret_file(path, |file| {
        inherit_directory_owner(file, path)?;
        write(file)
    })
}

pub fn write_data_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace_data_file(path, |file| file.write_all(contents))
}

/// Lets a service read `file`, which root has created for `path` in the service's directory. systemd
/// changes the owner of the files only if the directory's own is wrong.
pub fn inherit_directory_owner(file: &File, path: &Path) -> io::Result<()> {
    let directory = path.with_file_name(".").metadata()?;
    if file.metadata()?.uid() == 0 && directory.uid() != 0 {
        fchown(file, Some(directory.uid()), Some(directory.gid()))?;
    }
    Ok(())
}
