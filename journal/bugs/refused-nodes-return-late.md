# Refused nodes returned up to 32 s after the controllers

**Found by** `rotations-with-outages.toml` at 40,000 nodes, in which 373 trucks were late.

**Cause.** A refused node slept through its delay, and only a check request could end that. Those came from controllers at their limit of open files, and named the sender, which refused the node again.
Direct sessions also shared one queue with uplinks, which wait four times as long.

**Fix.** From its third refusal, a node without a proxy waits in a controller's queue, which costs no packet. A full controller names the least loaded one. Uplinks, relay connections and sessions take turns.

A model tester found that a queued dial never detects a path with a small MTU, and that other clients can fill the queue. One dial in three therefore bypasses it.

**Cost.** Up to a quarter of a controller's connections in an outage. A full queue can delay a node by two waits, which is about 64 s.

**Tests.** `a_node_that_can_wait_is_queued_without_a_majority_and_served_when_it_returns`, `a_refused_node_without_a_proxy_spends_its_delay_in_the_controllers_queue` and
`a_full_controller_sends_new_check_requests_that_name_another`.
