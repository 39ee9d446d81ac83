//! A renumber is refused if it would take over any route of a machine.

use crate::start_pair;
use crate::support::wait_until;

#[test]
#[ignore = "needs root and iproute2"]
fn a_range_that_covers_a_route_is_refused_in_any_table_and_among_many_routes() {
    let (testbed, client, _server) = start_pair();
    let is_accepted = |range: &str| {
        testbed.cluster.run_command(&["renumber", range, "--dry-run"]).status.success()
    };
    let many_routes = "for n in $(seq 200); do ip route add 10.20.$n.0/24 via 203.0.1.1; done";
    for (range, script) in [
        ("100.64.0.0/16", "ip route add 100.64.200.0/24 via 203.0.1.1 table 200"),
        ("100.65.0.0/16", "ip route add 100.65.200.0/24 via 203.0.1.1 congctl reno"),
        ("100.66.0.0/16", &format!("{many_routes}; ip route add 100.66.200.0/24 via 203.0.1.1")),
    ] {
        assert!(is_accepted(range), "range={range}");
        client.run_script(script);
        wait_until(|| (range, is_accepted(range)), |&(_, is_accepted)| !is_accepted);
    }
    client.run_script("for n in $(seq 40); do ip address add 172.20.$n.1/24 dev eth0; done; ip address add 192.168.77.9/24 dev eth0");
    wait_until(|| is_accepted("192.168.77.0/24"), |&is_accepted| !is_accepted);
    assert!(is_accepted("100.67.0.0/16") && is_accepted("10.21.0.0/16"));
}
