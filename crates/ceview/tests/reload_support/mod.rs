//! An agent whose installed program a test replaces, and programs that fail a reload at each step.
#![allow(dead_code, reason = "each test file uses a part of this module")]

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::support::{Agent, wait_until};

/// Shell commands that write the successor's replies to the standard input, which is its channel.
pub const SEND_READY: &str = r"printf '\4\0\0\0\0\0\0\0\1\0019\0' >&0";
pub const SEND_COMMITTED: &str = r"printf '\1\0\0\0\0\0\0\0\2' >&0";
/// Returns once the predecessor is frozen. The offer has 11 bytes.
pub const WAIT_FOR_SNAPSHOT: &str = "dd bs=1 count=12 of=/dev/null 2>/dev/null";

pub struct Installation(PathBuf);

impl Installation {
    /// Restarts `agent` from a symbolic link.
    pub fn create(agent: &mut Agent) -> Self {
        let installation = Self(agent.data_directory.with_extension("program"));
        installation.install_current();
        agent.restart_from(&installation.0);
        agent.wait_until_forwarding();
        installation
    }

    pub fn uninstall(&self) {
        let _ = std::fs::remove_file(&self.0);
    }

    pub fn install_program(&self, path: &Path) {
        self.uninstall();
        std::os::unix::fs::symlink(path, &self.0).unwrap();
    }

    pub fn install_current(&self) {
        self.install_program(env!("CARGO_BIN_EXE_ceview").as_ref());
    }

    pub fn install_script(&self, script: &str) {
        self.uninstall();
        // A file that this process wrote could still be open in a child that another test has forked.
        let mut command = Command::new("sh");
        command.args(["-c", r#"printf '#!/bin/sh\n%s\n' "$1" > "$0" && chmod +x "$0""#]);
        assert!(command.arg(&self.0).arg(script).status().unwrap().success());
    }

    /// With `CEVIEW_WRITE_SAMPLES`, stores what `agent` sends to a successor as the sample `name`.
    pub fn write_sample(&self, agent: &Agent, name: &str) {
        if std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
            let path = Path::new(env!("CARGO_MANIFEST_DIR"))
                .join("../ceview-agent/samples/handover-v1")
                .join(name);
            self.install_script(&format!("{SEND_READY}; exec cat > {path:?}"));
            agent.try_reload().unwrap_err();
            self.install_current();
        }
    }
}

pub fn get_pid(report: &Value) -> u32 {
    report["pid"].as_u64().unwrap() as u32
}

/// A zombie has no command line.
pub fn read_command_line(pid: u32) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default()
}

#[track_caller]
pub fn wait_until_exited(pid: u32) {
    wait_until(|| read_command_line(pid), String::is_empty);
}
