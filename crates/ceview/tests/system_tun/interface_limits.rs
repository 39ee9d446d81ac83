//! The kernel gives the agent no packet that it cannot carry.

use crate::start_pair;
use crate::support::wait_until;

#[test]
#[ignore = "needs root and iproute2"]
fn a_raised_mtu_or_segment_limit_is_lowered_again() {
    let (_testbed, client, _server) = start_pair();
    for (name, value, expected) in [("mtu", 1500, 1280), ("gso_max_segs", 1000, 128)] {
        client.run_script(&format!("ip link set ceview0 {name} {value}"));
        let expected = format!("{name} {expected} ");
        wait_until(
            || client.run_script("ip -details link show ceview0"),
            |it| it.contains(&expected),
        );
    }
}
