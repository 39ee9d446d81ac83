//! Follows the runbook's staged renumber across three sites of real servers with `--tun`.

#[path = "../app_support/mod.rs"]
mod app_support;
mod client;
#[path = "../nat_support/mod.rs"]
mod nat_support;
mod services;
#[path = "../support/mod.rs"]
mod support;
#[path = "../tun_support/mod.rs"]
mod tun_support;

use std::net::Ipv4Addr;
use std::sync::Mutex;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use client::Client;
use ipnet::Ipv4Net;
use nat_support::run_script;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde_json::{Value, json};
use services::Services;
use support::wait_until;
use tun_support::{Host, Process, Testbed};

const SITES: [&str; 3] = ["north", "south", "east"];
const OLD_RANGE: &str = "10.10.0.0/16";
const NEW_RANGE: &str = "100.64.0.0/10";
const ROUND_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Start,
    AdvanceNorth,
    AdvanceSouth,
    RevertSouth,
    ReconfigureDatabase,
    AdvanceAll,
}

const STAGES: [Stage; 6] = [
    Stage::Start,
    Stage::AdvanceNorth,
    Stage::AdvanceSouth,
    Stage::RevertSouth,
    Stage::ReconfigureDatabase,
    Stage::AdvanceAll,
];

/// Gives the calling thread the runbook's `/etc/resolv.conf`, in a mount namespace of its own.
fn configure_resolver(testbed: &Testbed) {
    let path = testbed.cluster.get_path("resolv.conf");
    std::fs::write(&path, "nameserver 127.0.0.1\nsearch ceview.internal\n").unwrap();
    // SAFETY: a new mount namespace changes no file descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    run_script(&format!(
        "mount --make-rprivate /; mount --bind {} /etc/resolv.conf",
        path.display()
    ));
}

struct Operator<'a> {
    testbed: &'a Testbed,
    services: &'a Services,
    database_host: &'a Host,
    database: Option<Process>,
    clients: &'a [Mutex<Client>; 3],
}

impl Operator<'_> {
    fn run_stage(&mut self, stage: Stage) {
        let (expected_hold, expected_switched_count) = match stage {
            Stage::Start => {
                let preview = self.testbed.run_json(&format!("renumber {NEW_RANGE} --dry-run"));
                assert_eq!(preview["collisions"], json!([]));
                self.testbed.run_json(&format!("renumber {NEW_RANGE} --staged"));
                self.testbed.run_refused("change approve-retire 2");
                ("stage", 0)
            }
            Stage::AdvanceNorth => {
                self.testbed.run_json("change advance 2 --tag north");
                let listeners = self.list_old_address_uses("listener");
                assert_eq!(
                    [&listeners[0]["source"], &listeners[0]["service"]],
                    ["north-server", "tcp:5432"]
                );
                ("listeners", 1)
            }
            Stage::AdvanceSouth => {
                let preview = self.testbed.run_json("change advance 2 --tag south --dry-run");
                assert_eq!(preview["address_map"]["moves"].as_array().unwrap().len(), 2);
                self.testbed.run_json("change advance 2 --tag south");
                ("listeners", 3)
            }
            Stage::RevertSouth => {
                self.testbed.run_json("change revert 2 --tag south");
                // A restart on the old address alone does not end the database's hold.
                self.restart_database(&[OLD_RANGE]);
                ("listeners", 1)
            }
            Stage::ReconfigureDatabase => {
                self.restart_database(&[OLD_RANGE, NEW_RANGE]);
                ("stage", 2)
            }
            Stage::AdvanceAll => {
                self.testbed.run_json("change advance 2 --all");
                ("retire_approval", 6)
            }
        };
        wait_until(
            || self.testbed.run_json("change show 2"),
            |it| it["hold"]["kind"] == expected_hold,
        );
        self.wait_for_rounds(3);
        assert_eq!(self.count_switched_nodes(), expected_switched_count, "stage={stage:?}");
    }

    /// The database then listens on its node's addresses in `ranges`, and accepts clients from them.
    fn restart_database(&mut self, ranges: &[&str]) {
        let mut clients = self.clients.each_ref().map(|client| client.lock().unwrap());
        clients.iter_mut().for_each(|client| client.close_database_session());
        let addresses = self.testbed.cluster.get_node("north-server")["addresses"].take();
        let mut addresses: Vec<Ipv4Addr> = serde_json::from_value(addresses).unwrap();
        addresses
            .retain(|it| ranges.iter().any(|range| range.parse::<Ipv4Net>().unwrap().contains(it)));
        self.database = None;
        // The agent scans the listeners once a second.
        std::thread::sleep(Duration::from_secs(2));
        self.database = Some(self.services.start_database(self.database_host, &addresses, ranges));
    }

    fn retire_old_range(&mut self) {
        for (kind, service) in
            [("new_flow", "tcp:1883"), ("open_flow", "tcp:22"), ("open_flow", "udp:514")]
        {
            let is_complete =
                |uses: &Vec<Value>| uses.iter().filter(|it| it["service"] == service).count() == 3;
            wait_until(|| self.list_old_address_uses(kind), is_complete);
        }
        self.clients.iter().for_each(|it| it.lock().unwrap().broker_host = "east-server".into());
        assert_eq!(self.list_old_address_uses("unreported"), [Value::Null; 0]);
        let refusal = self.testbed.run_refused("change approve-retire 2 --max-ended 0");
        assert!(refusal.contains("to east-server tcp:1883"), "refusal={refusal}");
        self.testbed.run_json("change approve-retire 2 --max-ended 20 --wait complete");
        self.wait_for_rounds(3);
        self.restart_database(&[NEW_RANGE]);
    }

    fn list_old_address_uses(&self, kind: &str) -> Vec<Value> {
        let uses = self.testbed.run_json("change old-addresses 2");
        uses.as_array().unwrap().iter().filter(|it| it["kind"] == kind).cloned().collect()
    }

    fn count_switched_nodes(&self) -> usize {
        let nodes = self.testbed.run_json("node list");
        let addresses = nodes.as_array().unwrap().iter().map(|node| &node["addresses"][0]);
        addresses.filter(|address| address.as_str().unwrap().starts_with("100.64.")).count()
    }

    fn wait_for_rounds(&self, round_count: u32) {
        let get_counts =
            || self.clients.each_ref().map(|client| client.lock().unwrap().round_count);
        let start = get_counts();
        wait_until(get_counts, |counts| {
            counts.iter().zip(start).all(|(&it, start)| it >= start + round_count)
        });
    }
}

/// Runs the stages up to `abort_stage` and aborts, or runs them all and retires the old range.
fn run_case(abort_stage: Option<Stage>) {
    let mut testbed = Testbed::start();
    configure_resolver(&testbed);
    let [north, south, east] = SITES.map(|site| testbed.add_host(&format!("{site}-server"), site));
    let client_names = SITES.map(|site| format!("{site}-client"));
    let client_hosts = [0, 1, 2].map(|index| testbed.add_host(&client_names[index], SITES[index]));
    let services = Services::create(testbed.cluster.get_path("services"));
    let database = Some(services.start_database(&north, &[north.get_address()], &[OLD_RANGE]));
    let _processes =
        [services.start_sshd(&south), services.start_syslog(&south), services.start_broker(&east)];
    let clients = [0, 1, 2].map(|index| {
        let start =
            || Client::start(&client_names[index], east.get_address().to_string(), &services);
        Mutex::new(client_hosts[index].namespace.run(start))
    });
    let (testbed, services) = (&testbed, &services);
    let mut operator =
        Operator { testbed, services, database_host: &north, database, clients: &clients };
    std::thread::scope(|scope| {
        let _stop_senders = [0, 1, 2].map(|index| {
            let (host, client, (sender, receiver)) =
                (&client_hosts[index], &clients[index], channel::<()>());
            let run_rounds = move || {
                while receiver.recv_timeout(ROUND_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    client.lock().unwrap().run_round();
                }
            };
            scope.spawn(|| host.namespace.run(run_rounds));
            sender
        });
        operator.wait_for_rounds(2);
        for stage in STAGES {
            operator.run_stage(stage);
            if abort_stage == Some(stage) {
                break;
            }
        }
        match abort_stage {
            Some(_) => drop(testbed.run_json("change abort 2 --wait aborted")),
            None => operator.retire_old_range(),
        }
        // By then each interface has dropped the addresses that no flow holds.
        operator.wait_for_rounds(12);
    });
    assert_eq!(operator.count_switched_nodes(), if abort_stage.is_some() { 0 } else { 6 });
    for (name, client) in client_names.iter().zip(&clients) {
        let Client { round_count, max_delay, .. } = *client.lock().unwrap();
        println!(
            "abort_stage={abort_stage:?} {name}: round_count={round_count} max_delay={max_delay:.0?}"
        );
        // The subscriber would hide a reset by connecting again.
        assert_eq!(services.read_log("mosquitto.log").matches(&format!(" as {name} ")).count(), 1);
        let count_messages = || services.read_log("messages.log").matches(name.as_str()).count();
        wait_until(count_messages, |&count| count == round_count as usize);
    }
}

#[test]
#[ignore = "needs root, iproute2, postgresql, openssh, mosquitto with its clients, and rsyslog"]
fn servers_keep_every_connection_through_a_staged_renumber_and_an_abort_at_each_stage() {
    std::thread::scope(|scope| {
        for abort_stage in STAGES.map(Some).into_iter().chain([None]) {
            scope.spawn(move || run_case(abort_stage));
        }
    });
}
