# A takeover waited for the standby's disk

**Found by** CI: `a_standby_takes_over_from_a_gateway_that_has_lost_only_its_controllers` took 2.08 s. Repeated runs then showed three more causes of failures.

| phase of that test, 48 runs on a busy machine | before |
|---|---|
| until the active gateway's beacon says that its uplink is down | 0.43 to 0.80 s |
| until the standby has tested its own uplink, and is active | 0.3 to 0.5 s more |
| until a new connection works | 0.14 to 1.25 s more |

**Cause.** A device's new node made three commits of its store before its lease: its keys, the exclusions, and its view. Each has four fsyncs. A takeover without a controller
made two. The election's change was not at fault.

**Fix.** Such a node keeps its state in memory until it has a lease, and then writes all of it. A crash before that write costs one more enrollment. No lease is on the disk until then, so
a restart cannot forward on an older view. A copy is never stored, so the standby needs no handover file either. The erasure of an earlier node no longer delays its successor, but it
still precedes the status that confirms the stop.

The beacon also says when two probes are unanswered. The standby tests its own uplink from then on, and claims at the first beacon that says down.

| whole failover, 12 copies at once, load average about 100 | median | worst | over 2 s |
|---|---|---|---|
| before, 48 runs with debug logs | 1.43 s | 2.21 s | 6 |
| after, 36 runs | 0.52 s | 0.86 s | 0 |

**Cost.** An uplink that only the active gateway loses causes a takeover after 0.6 s of silence instead of 0.9 s. A beacon grows by one field.

**Tests.** `a_takeover_waits_for_no_disk_and_is_stored_afterwards` failed before the fix. `a_standby_tests_its_uplink_while_the_other_one_is_late_and_claims_only_once_that_is_down` is new with the field.

## The other causes

| symptom | cause | fix |
|---|---|---|
| The second takeover of `a_client_fails_over_between_two_gateways_within_two_seconds` took 1.1 to 1.4 s, and the first 0.65 s | A new standby learned the hosts to probe only once a second | It takes them from its first mirror. The worst of 40 takeovers then took 0.72 s |
| The first start of an adopting agent paused connections for 0.4 to 1.8 s | The routes took the old mesh's packets before the view was stored, and the lease waits for that write | The routes wait for it instead. The worst of 20 runs then took 1.4 s at a load average of 130, and 2 of 9 exceeded 2 s at 600. The kernel's update and two commits remain in that gap |
| `doctor` failed just after `node add`, in 4 of 20 runs of `the_removal_of_a_standby_replaces_the_keys_that_it_had_and_resets_no_connection` | A node that was enrolling counted as not carried | It is `starting` for 10 s (`a_device_whose_node_is_starting_is_no_failure`) |
| `a_client_gets_its_session_back_from_a_former_gateway_that_has_resumed` timed out in 4 of 20 runs | The test's fault did not stop the controller's segments, so the paused gateway could find its assignment and never take the session | The test drops those segments, as its comment had claimed |
| wireguard-go had no control socket, twice | Probably `wg` deleted it between its `bind` and its `listen`, as it does with a socket that refuses a connection | The tests no longer run `wg` on a socket that may be starting |
