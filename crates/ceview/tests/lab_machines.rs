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

/// Sends SIGTERM to machine 0, and returns the report of the failed run.
fn interrupt_run(cluster: &Cluster, coordinator: &mut RunningProcess) -> serde_json::Value {
    let pid = rustix::process::Pid::from_child(&coordinator.0);
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    coordinator.wait_for_line("ending the run early");
    assert_eq!(coordinator.0.wait().unwrap().code(), Some(1));
    cluster.run.read_report()
}

const ENDLESS_TIMELINE: &str = r#"
changes = [
  { name = "close", action.policy.remove = "legacy" },
  { name = "rotate", action.rotate_keys = {} },
  { name = "renumber", action.renumber.range = "100.64.0.0/10" },
  { name = "late", pause = "50s", action.policy.add = "legacy" },
]"#;

#[test]
fn interrupted_timeline_reports_its_phases_and_is_checked() {
    let cluster = Cluster::new(ENDLESS_TIMELINE, 6);
    let mut machines = Vec::from_iter((0..6).map(|index| cluster.spawn_machine(index)));
    machines[0].wait_for_line("phase renumber");
    let report = interrupt_run(&cluster, &mut machines[0]);
    let violations = report["violations"].to_string();
    assert!(violations.contains("after an interrupt"), "violations={violations}");
    let phases = report["phases"].as_array().unwrap();
    let names = Vec::from_iter(phases.iter().map(|phase| phase["name"].as_str().unwrap()));
    assert_eq!(
        names,
        ["enrollment", "first policy", "first contact", "close", "rotate", "renumber"]
    );
    let node_counts = Vec::from_iter(phases.iter().map(|it| it["node_count"].as_u64().unwrap()));
    assert_eq!(node_counts, [12, 12, 10, 12, 12, 12]);
    // The checker derives the same times from the history.
    for (phase, change) in phases[3..].iter().zip(report["changes"].as_array().unwrap()) {
        let times = [
            &phase["nodes"]["last_ms"],
            &phase["clock_error_ms"],
            &change["node_max_ms"],
            &change["submit_delay_ms"],
            &report["clock_error_ms"],
        ];
        let [actual, error, expected, delay, run_error] = times.map(|it| it.as_f64().unwrap());
        // `sent_at` follows the event `Requested`, and the thread can be preempted between them.
        let difference = (actual + delay - expected).abs();
        assert!(difference <= error + run_error + 50.0, "phase={phase}, change={change}");
    }
    for times in phases[3]["controllers"].as_array().unwrap() {
        assert!(times["stages_ms"]["applied"].is_number(), "times={times}");
    }
    let load = &phases[0]["load_until_p90"]["nodes"];
    assert_eq!(load["machine_count"], 2);
    assert!(load["max"]["sent_packets_per_second"].as_f64().unwrap() > 0.0, "load={load}");
}

#[test]
fn run_that_loses_a_machine_reports_its_phases_without_a_verdict() {
    let cluster = Cluster::new(ENDLESS_TIMELINE, 6);
    let mut machines = Vec::from_iter((0..6).map(|index| cluster.spawn_machine(index)));
    machines[0].wait_for_line("rotate: starting");
    machines[5].kill();
    let report = interrupt_run(&cluster, &mut machines[0]);
    assert!(report["error"].as_str().unwrap().contains("machine 5"), "report={report}");
    assert!(report.get("violation_count").is_none(), "report={report}");
    assert_eq!(report["phases"][0]["node_count"], 12);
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
