//! Creates the files of a data directory so that its owner can use them after a run as root. systemd
//! changes the owner of the files only if the directory's own is wrong.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use ceview_proto::{create_private_directory, inherit_file_owner, replace_secret_file};

/// Gives `file`, if root has created it for `path`, the owner of the file there or else of its directory.
/// Root may lack `CAP_CHOWN`, and must still be able to run.
pub(crate) fn inherit_owner(file: &File, path: &Path) {
    for source in [path, &path.with_file_name(".")] {
        let _ = inherit_file_owner(file, source);
    }
}

/// Atomically and durably replaces `path` with a file of mode 0600.
pub(crate) fn write_data_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace_secret_file(path, |file| {
        inherit_owner(file, path);
        file.write_all(contents)
    })
}

/// Creates the directory `path` inside a data directory, unless it exists.
pub(crate) fn create_subdirectory(path: &Path) -> io::Result<()> {
    if !path.is_dir() {
        create_private_directory(path)?;
        let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
        inherit_owner(&File::options().read(true).custom_flags(flags).open(path)?, path);
    }
    Ok(())
}
