//! Runs on several machines, each of which is a process with its own loopback address.

mod lab_support;

use std::net::TcpListener;
use std::process::Command;

use lab_support::{RunningProcess, SMALL_MESH, ScenarioRun, list_children, wait_until_exited};

struct Cluster {
    run: ScenarioRun,
    /// The first three octets of the machines' addresses.
    subnet: String,
    machine_count: usize,
    _reservation: TcpListener,
}

impl Cluster {
    fn new(timeline: &str, machine_count: usize) -> Self {
        // A lab on one machine never picks a second octet of 0.
        let reserve =
            |octet| Some((octet, TcpListener::bind(format!("127.0.{octet}.1:10998")).ok()?));
        let (octet, _reservation) = (100..250).find_map(reserve).unwrap();
        let run = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}"));
        Self { run, subnet: format!("127.0.{octet}"), machine_count, _reservation }
    }

    fn build_command(&self, index: usize) -> Command {
        let Self { subnet, machine_count, .. } = self;
        let mut command = self.run.build_run_command(&format!("machine-{index}"));
        command
            .arg(format!("--machine-index={index}"))
            .arg(format!("--machine-count={machine_count}"));
        command
            .arg(format!("--coordinator={subnet}.1:10999"))
            .arg(format!("--advertise={subnet}.{}", index + 1));
        command.arg("--data-dir").arg(self.run.get_path(&format!("data-{index}")));
        command
    }

    fn spawn_machine(&self, index: usize) -> RunningProcess {
        RunningProcess::spawn(&mut self.build_command(index))
    }
}

#[test]
fn run_survives_the_loss_and_resume_of_the_leaders_machine() {
    let timeline = r#"
nodes_per_process = 2
sets.remote = { from = "client", machines = 5, count = 2 }
changes = [
  { name = "renumber", wait = "complete", action.renumber.range = "100.64.0.0/10" },
  { name = "rotate", wait = "complete", action.rotate_keys = {} },
  { name = "close", at = "second-loss.start", action.policy.remove = "legacy" },
]
faults = [
  { name = "outage", kind = "partition", nodes = "remote", for = "1s" },
  { name = "second-loss", kind = "kill", controllers = 1, at = "rotate.done+3s" },
]"#;
    let cluster = Cluster::new(timeline, 6);
    let mut machines = Vec::from_iter((0..6).map(|index| cluster.spawn_machine(index)));
    machines[0].wait_for_line("renumber: starting");
    let controller = list_children(machines[1].0.id());
    machines[1].kill();
    wait_until_exited(&controller);
    machines[1] = RunningProcess::spawn(cluster.build_command(1).arg("--resume"));
    // Without controller 1, the last change needs the resumed controller 0 for its majority.
    machines[0].wait_for_line("checking the history");
    for (index, machine) in machines.iter_mut().enumerate() {
        assert!(machine.0.wait().unwrap().success(), "machine={index}");
    }
    let report = cluster.run.read_report();
    assert_eq!((&report["node_count"], &report["violation_count"]), (&12.into(), &0.into()));
    assert!(report["clock_error_ms"].as_f64().unwrap() > 0.0);
    for name in ["controller_connection_count", "rotation_packets_per_node"] {
        assert!(report["measurements"][name].as_f64().unwrap() > 0.0, "name={name}");
    }
}

#[test]
fn machine_with_another_plan_is_refused() {
    let cluster = Cluster::new("", 2);
    let mut coordinator = cluster.spawn_machine(0);
    let mut other = RunningProcess::spawn(cluster.build_command(1).arg("--seed=99"));
    coordinator.wait_for_line("has another plan");
    assert_eq!(
        [&mut coordinator, &mut other].map(|machine| machine.0.wait().unwrap().code()),
        [Some(1); 2]
    );
}
