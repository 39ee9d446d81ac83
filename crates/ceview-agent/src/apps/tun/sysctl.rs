//! Reads the IPv4 settings of the machine's interfaces.

use std::path::{Path, PathBuf};

const SETTINGS_DIRECTORY: &str = "/proc/sys/net/ipv4/conf";
const STRICT_MODE: u8 = 1;

fn read_setting(directory: &Path, name: &str) -> Option<u8> {
    std::fs::read_to_string(directory.join(name)).ok()?.trim().parse().ok()
}

fn list_directories() -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir(SETTINGS_DIRECTORY).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// An interface has the higher of its own mode and that of `all`.
pub fn has_strict_reverse_path_filter() -> bool {
    let min_mode = read_setting(&Path::new(SETTINGS_DIRECTORY).join("all"), "rp_filter");
    list_directories().any(|it| read_setting(&it, "rp_filter").max(min_mode) == Some(STRICT_MODE))
}

pub fn is_forwarding_from(interface_name: &str) -> bool {
    read_setting(&Path::new(SETTINGS_DIRECTORY).join(interface_name), "forwarding") != Some(0)
}
