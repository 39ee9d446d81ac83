//! Builds the Debian package and checks its content, without installing it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

fn run_program(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs dpkg-dev and systemd"]
fn package_has_valid_units_and_completions() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("root");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb");
    let package =
        run_program(Command::new(script).arg(directory.path()).arg(env!("CARGO_BIN_EXE_ceview")));
    run_program(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(&root));

    let binary = root.join("usr/bin/ceview");
    for name in ["ceview-agent.service", "ceview-controller.service"] {
        let unit = fs::read_to_string(root.join("lib/systemd/system").join(name)).unwrap();
        let unit_path = directory.path().join(name);
        fs::write(&unit_path, unit.replace("/usr/bin/ceview", binary.to_str().unwrap())).unwrap();
        run_program(
            Command::new("systemd-analyze")
                .args(["verify", "--recursive-errors=no"])
                .arg(unit_path),
        );

        // An unknown option before --help is a usage error.
        let arguments =
            unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/bin/ceview"));
        let arguments =
            arguments.unwrap().split_whitespace().filter(|word| !word.ends_with("_OPTIONS"));
        run_program(Command::new(&binary).args(arguments).arg("--help"));
    }

    let token_file = fs::metadata(root.join("etc/ceview/agent.env")).unwrap();
    assert_eq!(token_file.permissions().mode() & 0o777, 0o600);
    let script = r#"source "$0" && complete -p ceview"#;
    let completions = root.join("usr/share/bash-completion/completions/ceview");
    run_program(Command::new("bash").args(["-c", script]).arg(completions));
}
