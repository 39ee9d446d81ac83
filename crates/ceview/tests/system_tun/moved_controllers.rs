//! A controller that moves to an address in the mesh's range (R27).

use std::fs::File;

use crate::nat_support::run_script;
use crate::support::wait_until;
use crate::tun_support::{Process, Testbed};

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_controller_that_moves_into_the_range_exits_until_its_address_is_excluded() {
    let mut testbed = Testbed::start();
    let (machine, cluster) = (testbed.add_machine(), &testbed.cluster);
    // This agent shares the machine of the first controller.
    let options = ["--listen", "0.0.0.0:0", "--token", &cluster.create_token("node"), "--tun"];
    let agent = cluster.spawn_agent("host", &options);
    agent.wait_until_forwarding();
    let (directory, log_path) = (cluster.get_path("second"), cluster.get_path("second.log"));
    let data_option = format!("--data-dir={}", directory.display());
    let join = ["controller", "join", "--non-voting", "--host=203.0.1.2", &data_option];
    machine.run(|| cluster.run_ok(&join));
    let start_controller = || {
        let mut command = cluster.build_command(&["controller", "run", &data_option]);
        command.stderr(File::create(&log_path).unwrap());
        Process(machine.run(|| command.spawn()).unwrap())
    };
    let controller = start_controller();
    cluster.run_ok(&["controller", "status", "--wait"]);
    drop(controller);

    run_script("ip route add 10.10.9.9 dev port1");
    machine.run(|| {
        run_script(
            "ip address flush dev eth0; ip address add 10.10.9.9/32 dev eth0
             ip route add default via 203.0.1.1 dev eth0 onlink",
        )
    });
    let path = directory.join("controller.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, text.replace("203.0.1.2", "10.10.9.9")).unwrap();
    let mut controller = start_controller();
    let read_log = || std::fs::read_to_string(&log_path).unwrap();
    wait_until(read_log, |log| log.contains("ceview range exclude 10.10.9.9"));
    assert_eq!(controller.0.wait().unwrap().code(), Some(1));
    // Its process ID is free now, so it must get no signal.
    std::mem::forget(controller);

    testbed.run_json("range exclude 10.10.9.9");
    let _controller = start_controller();
    cluster.run_ok(&["controller", "status", "--wait"]);
}
