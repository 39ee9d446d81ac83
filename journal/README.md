# Journal

Each file records one design decision: the problem, the options, their numbers and the wrong guesses. A file describes the
code of its time; [docs/](../README.md#documentation) describes today's.

[bugs/](bugs) has a file for each bug: who found it, how it showed, its cause, the fix, its cost and its test. The testers are models.
[newcomer-test](newcomer-test.md) records a test of the guides by a model that had not seen the code.

## Changes and gates

- [overlapping-credentials](overlapping-credentials.md): why old and new keys and addresses work at the same time
- [gates](gates.md): where the gates differ from the first design
- [generations-and-backlogs](generations-and-backlogs.md): how a generation is stored and replayed
- [early-acknowledgements](early-acknowledgements.md): acknowledging before the write
- [wait-or-overlap](wait-or-overlap.md): whether a rule change waits for an earlier removal
- [remaining-access](remaining-access.md): naming the access that outlasts a change
- [queue-blockers](queue-blockers.md): queuing a rule change only while a forbidden flow can pass
- [wait-predictions](wait-predictions.md): saying when a wait ends
- [policy-parts](policy-parts.md): policies that several teams own
- [sites](sites.md): one rule for every site
- [staged-changes](staged-changes.md): two versions of a part in force at once, and the timer that undoes a change
- [access-grants](access-grants.md): access that ends by itself, also at an isolated site
- [ephemeral-nodes](ephemeral-nodes.md): containers and CI jobs that remove themselves
- [offline-start](offline-start.md): why no peer can vouch for a restarted node
- [leases-and-cut-off](leases-and-cut-off.md): leases, liveness and starting without a controller
- [deadlines](deadlines.md): whom a deadline cut off in 0.2.0
- [unresponsive-time](unresponsive-time.md): whom a deadline cuts off from state version 4
- [renumber-holds](renumber-holds.md): holds, reverts and the approval of a renumber
- [clones-and-restores](clones-and-restores.md): cloned disks and restored backups
- [fencing-tokens](fencing-tokens.md): refusing the earlier processes of a node
- [unknown-lost-history](unknown-lost-history.md): what a restore may not assume
- [address-exclusions](address-exclusions.md): giving each address to one network
- [late-proposals](late-proposals.md): enrollments and requests that commit late or twice
- [transition-steps](transition-steps.md): the time spent applying a log entry
- [fleet-scale-apply](fleet-scale-apply.md): the same at 400,000 nodes, and the bytes that nodes receive
- [key-watermarks](key-watermarks.md): confirming every key up to a generation at once
- [wave-credit](wave-credit.md): creating waves as fast as they are answered
- [peering-slices](peering-slices.md): a pass over the peerings in bounded entries
- [sets-in-the-log](sets-in-the-log.md): generations and reports as sets of nodes
- [timers-by-cohort](timers-by-cohort.md): what replaced the sweep over all nodes
- [sliced-entries](sliced-entries.md): searches, barriers and cut-offs in short entries
- [cost-of-a-renumber](cost-of-a-renumber.md): the reports, messages and entries of a renumber of 500,000 nodes
- [adoption](adoption.md): moving a running WireGuard mesh to Ceview

## Policies and the API

- [policy-dialect](policy-dialect.md): where the dialect differs from Tailscale's
- [policy-store](policy-store.md): storing and applying policies
- [policy-base](policy-base.md): which version a policy file is an edit of
- [flow-diff](flow-diff.md): which flows open and close, and policy tests
- [text-diff](text-diff.md): comparing policy texts in bounded time
- [live-impact](live-impact.md): which connections a change would end
- [token-authority](token-authority.md): what a token may do
- [api-submission](api-submission.md): the path of a write, and dry runs
- [api-failover](api-failover.md): finding a controller, and learning a write's outcome
- [api-latency](api-latency.md): answering operators within a second
- [incremental-compile](incremental-compile.md): parsing and testing only what an edit changes
- [monitoring](monitoring.md): metrics by site, an agent's metrics, and a git pipeline
- [merged-edits](merged-edits.md): merging concurrent edits at the leader

## Controllers

- [raft-storage-and-transport](raft-storage-and-transport.md): Raft's log, snapshots and connections
- [log-writes](log-writes.md): what a controller writes to disk
- [controller-restart](controller-restart.md): restarting on a disk that may be old
- [run-records](run-records.md): a restart that needs only a majority
- [formation-period](formation-period.md): no fork from an image of the first controller
- [lagging-controllers](lagging-controllers.md): a controller whose applied state lags
- [controller-certificates](controller-certificates.md): the authority and node identities
- [controller-memory](controller-memory.md): memory at 40,000 nodes
- [connection-limits](connection-limits.md): limits on connections
- [state-versions](state-versions.md): changing the state machine after a release
- [frozen-state-machine](frozen-state-machine.md): replaying the logs of old releases
- [message-evolution](message-evolution.md): adding fields and variants to messages
- [failure-detection](failure-detection.md): pings between controllers, early elections and regions
- [overload-control](overload-control.md): telling load from a failure
- [proxies-first](proxies-first.md): why starting proxies were admitted last, and the pacer's slow start
- [start-without-a-storm](start-without-a-storm.md): keeping a starting or returning fleet from filling the controllers' interfaces
- [admission-under-faults](admission-under-faults.md): mass returns, lost regions and starved machines, and what was taken back
- [pipelined-fan-out](pipelined-fan-out.md): the roofline and the profile of a rule change at 500,000 nodes
- [large-snapshots](large-snapshots.md): restarts, catch-up and backups at 500,000 nodes

## The control connection

- [control-connection](control-connection.md): heartbeats, failover and the metered budget
- [control-packets](control-packets.md): what a direct connection costs in packets, and which mechanisms were deleted
- [proxies](proxies.md): the design of control-session proxies
- [http-proxy](http-proxy.md): networks whose only exit is an HTTP proxy
- [transition-bytes](transition-bytes.md): what a rule change carries in a rotation, and shorter elections
- [ten-times-the-fleet](ten-times-the-fleet.md): 400,000 nodes, and overload that made nodes move
- [fan-out](fan-out.md): the time from a commit to the last node
- [fan-out-pacing](fan-out-pacing.md): how 0.2.0 paced updates
- [reconnect-collapse](reconnect-collapse.md): a reconnect storm that never ended
- [shared-frames](shared-frames.md): one frame for each proxy, and merged reports
- [enrollment-cost](enrollment-cost.md): enrolling and returning through proxies

## Tunnels and relays

- [wireguard-engine](wireguard-engine.md): why Ceview has its own engine
- [key-overlap](key-overlap.md): replacing a session without losing a packet
- [handshake-pacing](handshake-pacing.md): pacing the handshakes of a rotation
- [retry-budget](retry-budget.md): retries to absent peers
- [flow-addresses](flow-addresses.md): the addresses of a flow in a renumber
- [connection-tracking](connection-tracking.md): knowing a flow's direction after a restart
- [path-mtu](path-mtu.md): paths with a small MTU
- [nat-traversal](nat-traversal.md): NAT traversal and the relay
- [relay-routes](relay-routes.md): reaching a relay without UDP, or in another address family
- [relay-failover](relay-failover.md): a failed relay, and an idle gateway with a new address
- [hub-relay-failover](hub-relay-failover.md): a failed relay between a gateway and a large hub
- [relay-stream-age](relay-stream-age.md): stale datagrams in a relay's TLS connection
- [relay-trust](relay-trust.md): what a node believes about relays
- [dedicated-relays](dedicated-relays.md): relays apart from the controllers

## The agent

- [host-scheduler](host-scheduler.md): scheduling thousands of nodes in one process
- [crypto-budget](crypto-budget.md): the CPU budget that preceded the scheduler
- [update-share](update-share.md): the CPU share of updates
- [order-of-work](order-of-work.md): acks, late packets and a hub's reads on a busy host
- [multi-core-hub](multi-core-hub.md): one node on several cores
- [throughput](throughput.md): the throughput of one agent
- [agent-memory](agent-memory.md): the resident size of an idle agent
- [node-storage](node-storage.md): how a host stores thousands of nodes
- [key-erasure](key-erasure.md): erasing a retired key from the disk
- [tcp-stack](tcp-stack.md): the userspace TCP stack
- [agent-stop](agent-stop.md): delivering acknowledged bytes when the agent stops
- [reload](reload.md): handing a running node to a new process
- [trace](trace.md): tracing a flow from the operator's desk
- [flow-logs](flow-logs.md): flow records for an auditor
- [devices](devices.md): hosts without an agent
- [kernel-configuration-thread](kernel-configuration-thread.md): keeping netlink off the packet path
- [tun-interface](tun-interface.md): the optional kernel interface
- [tun-isolation](tun-isolation.md): keeping that interface closed when other programs edit the network
- [wireguard-clients](wireguard-clients.md): stock clients behind a gateway
- [gateway-failover](gateway-failover.md): takeovers after a failed uplink, and without a controller
- [client-key-retirement](client-key-retirement.md): keeping a client's key retired, and revoking its gateway
- [agent-binary](agent-binary.md): getting a static agent under 10 MB

## Verification

- [model-check-and-simulation](model-check-and-simulation.md): their design, and what they found
- [overload-simulation](overload-simulation.md): simulating interfaces that drop packets
- [hostile-proxies](hostile-proxies.md): simulating proxies that attack their nodes
- [history-checker](history-checker.md): judging a recorded run
- [fault-scenarios](fault-scenarios.md): faults on real processes
- [promise-check](promise-check.md): an independent check of the promises
- [loosened-checks](loosened-checks.md): which allowances of the checks were removed, and why the others stay
- [parallel-tests](parallel-tests.md): running all tests in one pool
- [code-review](code-review.md): what reviews by models found

## The lab and measurements

- [lab-design](lab-design.md): one design for one machine and for a thousand
- [lab-emulation](lab-emulation.md): emulating networks and disks outside the agent
- [lab-traffic](lab-traffic.md): traffic that does not disturb what it measures
- [lab-figures](lab-figures.md): figures that include the slowest cases
- [lab-phases](lab-phases.md): measuring where the time of a phase goes
- [outside-suites](outside-suites.md): the black-box suites against 0.5.0 and 0.6.0, and the long scenarios
- [cost-of-the-fixes](cost-of-the-fixes.md): 0.6.0 beside 0.5.0 at 40,000 nodes
- [promises-of-0.6.0](promises-of-0.6.0.md): what 0.6.0 promises anew, and which of that the history runs check
- [independent-verification](independent-verification.md): removed gates, three teams from git, new cases for the leaks, and a clean clone
- [control-only-nodes](control-only-nodes.md): loading the controllers without a data plane
- [control-plane-baseline](control-plane-baseline.md): where the control plane breaks first as the fleet grows
- [baseline](baseline.md): the first measured commit
- [many-machines](many-machines.md): the freight workload on 100 and 1,000 machines
- [half-a-million-agents](half-a-million-agents.md): 500,000 full agents on real machines
- [where-the-time-goes](where-the-time-goes.md): each phase of 500,000 nodes beside its limit
