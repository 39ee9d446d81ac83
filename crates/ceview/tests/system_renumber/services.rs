//! Unmodified servers, each on a host of its own.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;

use crate::nat_support::run_script;
use crate::support::wait_until;
use crate::tun_support::{Host, Process};

const AS_POSTGRES: &str = "setpriv --reuid postgres --regid postgres --clear-groups";

/// Holds the configuration files and logs.
pub struct Services {
    pub directory: PathBuf,
}

impl Services {
    pub fn create(directory: PathBuf) -> Self {
        let (path, programs) = (directory.display(), find_postgres_programs());
        run_script(&format!(
            "install -d -o postgres {path}/database; chmod a+rx {path} {path}/..; cd {path}
             ssh-keygen -q -t ed25519 -N '' -f key
             {AS_POSTGRES} {programs}/initdb --no-sync --auth trust --locale C database >/dev/null"
        ));
        Self { directory }
    }

    pub fn read_log(&self, name: &str) -> String {
        fs::read_to_string(self.directory.join(name)).unwrap()
    }

    /// Starts PostgreSQL on `addresses` alone, for clients in `client_ranges` alone.
    pub fn start_database(
        &self,
        host: &Host,
        addresses: &[Ipv4Addr],
        client_ranges: &[&str],
    ) -> Process {
        let rules = client_ranges.iter().map(|range| format!("host all all {range} trust\n"));
        fs::write(self.directory.join("database/pg_hba.conf"), String::from_iter(rules)).unwrap();
        let listen = Vec::from_iter(addresses.iter().map(ToString::to_string)).join(",");
        let (path, programs) = (self.directory.display(), find_postgres_programs());
        let process = self.start_service(
            host,
            "postgres.log",
            &format!("{AS_POSTGRES} {programs}/postgres -D {path}/database -F -k '' -h {listen}"),
        );
        wait_until(|| self.read_log("postgres.log"), |log| log.contains("ready to accept"));
        process
    }

    pub fn start_sshd(&self, host: &Host) -> Process {
        let key = self.directory.join("key").display().to_string();
        // sshd refuses to start without its privilege separation directory.
        fs::create_dir_all("/run/sshd").unwrap();
        let command_line = format!(
            "/usr/sbin/sshd -De -f /dev/null -h {key} -oPidFile=none -oStrictModes=no \
             -oAuthorizedKeysFile={key}.pub -oSetEnv=HOME=/nonexistent"
        );
        let process = self.start_service(host, "sshd.log", &command_line);
        wait_for_port(host, 22);
        process
    }

    pub fn start_broker(&self, host: &Host) -> Process {
        let config = self.directory.join("mosquitto.conf");
        fs::write(&config, "listener 1883\nallow_anonymous true\n").unwrap();
        let command_line = format!("/usr/sbin/mosquitto -c {}", config.display());
        let process = self.start_service(host, "mosquitto.log", &command_line);
        wait_for_port(host, 1883);
        process
    }

    /// Writes each message that arrives on UDP port 514 to `messages.log`, and never replies.
    pub fn start_syslog(&self, host: &Host) -> Process {
        let path = self.directory.display();
        let config = format!(
            "global(shutdown.enable.ctlc=\"on\")\nmodule(load=\"imudp\")\n\
             input(type=\"imudp\" port=\"514\")\n*.* {path}/messages.log\n"
        );
        fs::write(self.directory.join("rsyslog.conf"), config).unwrap();
        let command_line = format!("/usr/sbin/rsyslogd -n -iNONE -f {path}/rsyslog.conf");
        let process = self.start_service(host, "rsyslog.log", &command_line);
        wait_until(|| host.run_script("ss -Huln"), |sockets| sockets.contains(":514"));
        process
    }

    fn start_service(&self, host: &Host, log_name: &str, command_line: &str) -> Process {
        let log = File::create(self.directory.join(log_name)).unwrap();
        let mut command = Process::build_command(command_line);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        Process(host.namespace.run(|| command.spawn()).unwrap())
    }
}

fn wait_for_port(host: &Host, port: u16) {
    let connect = || TcpStream::connect((Ipv4Addr::LOCALHOST, port));
    host.namespace.run(|| wait_until(connect, Result::is_ok)).unwrap();
}

/// Debian keeps the server's programs outside `PATH`.
fn find_postgres_programs() -> String {
    let versions = fs::read_dir("/usr/lib/postgresql").expect("PostgreSQL is installed");
    let mut directories = versions.map(|version| version.unwrap().path().join("bin"));
    directories.find(|it| it.join("initdb").exists()).unwrap().display().to_string()
}
