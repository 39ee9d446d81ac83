//! Unmodified clients. Each keeps a session with every service, and keeps opening new connections.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use crate::app_support::MAX_GAP;
use crate::services::Services;
use crate::tun_support::Process;

const PSQL: &str = "psql -XAtq -h north-server -U postgres -v ON_ERROR_STOP=1";

/// A client program that reads and writes lines.
struct Session {
    command_line: String,
    process: Process,
    lines: Receiver<String>,
}

impl Session {
    fn start(command_line: &str) -> Self {
        let mut command = Process::build_command(command_line);
        let mut process =
            Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let (output, (sender, lines)) =
            (BufReader::new(process.0.stdout.take().unwrap()), channel());
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
        });
        Self { command_line: command_line.into(), process, lines }
    }

    fn write_line(&self, line: &str) {
        let result = writeln!(self.process.0.stdin.as_ref().unwrap(), "{line}");
        result.unwrap_or_else(|error| panic!("{}: {error}", self.command_line));
    }

    /// Fails if the program ends or stalls first. Returns the time that it took.
    fn expect_line(&self, expected: &str) -> Duration {
        let started_at = Instant::now();
        assert_eq!(
            self.lines.recv_timeout(MAX_GAP).as_deref(),
            Ok(expected),
            "{}",
            self.command_line
        );
        started_at.elapsed()
    }
}

pub struct Client {
    name: String,
    ssh_command_line: String,
    /// `None` after the database's own restart.
    database: Option<Session>,
    shell: Session,
    subscriber: Session,
    logger: Session,
    /// Where new MQTT connections go, as a configuration file would have it.
    pub broker_host: String,
    pub round_count: u32,
    pub max_delay: Duration,
}

impl Client {
    /// The calling thread has to be in the host's namespace, here and in [`Self::run_round`].
    pub fn start(name: &str, broker_host: String, services: &Services) -> Self {
        let ssh_command_line = format!(
            "ssh -F /dev/null -i {}/key -oBatchMode=yes -oStrictHostKeyChecking=no -oLogLevel=error \
             -oUserKnownHostsFile=/dev/null -oKexAlgorithms=curve25519-sha256 south-server cat",
            services.directory.display()
        );
        Self {
            name: name.into(),
            database: None,
            shell: Session::start(&ssh_command_line),
            subscriber: Session::start(&format!(
                "mosquitto_sub -h east-server -t {name} -i {name}"
            )),
            logger: Session::start(&format!(
                "logger --udp --port 514 --server south-server --tag {name}"
            )),
            ssh_command_line,
            broker_host,
            round_count: 0,
            max_delay: Duration::ZERO,
        }
    }

    pub fn close_database_session(&mut self) {
        self.database = None;
    }

    /// Sends a number over each session, and over a new connection to each TCP service.
    pub fn run_round(&mut self) {
        let number = self.round_count.to_string();
        let (query, mut delays) = (format!("select {number};"), Vec::new());
        let mut exchange_line = |session: &Session, request: &str| {
            session.write_line(request);
            delays.push(session.expect_line(&number));
        };
        exchange_line(self.database.get_or_insert_with(|| Session::start(PSQL)), &query);
        exchange_line(&Session::start(PSQL), &query);
        exchange_line(&self.shell, &number);
        exchange_line(&Session::start(&self.ssh_command_line), &number);
        let (host, topic) = (&self.broker_host, &self.name);
        let _publisher =
            Session::start(&format!("mosquitto_pub -h {host} -t {topic} -r -m {number}"));
        delays.push(self.subscriber.expect_line(&number));
        self.logger.write_line(&number);
        self.max_delay = delays.into_iter().fold(self.max_delay, Duration::max);
        self.round_count += 1;
    }
}
