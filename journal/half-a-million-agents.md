# 500,000 full agents on real machines

## The question

On one machine of 32 cores, `freight-control-500000.toml` passes, but its nodes have no data plane and share the controllers' cores. It cannot say:

1. Does first contact finish with full agents? With 400,000 of release 0.4.0 it did not, and no run on one machine has reproduced that.
2. What is the p99 of a rule change when each controller has a machine and a network interface of its own?

Full agents need about 55 GB and over 70 cores when idle, and the scenario's probes several times that. The smallest cluster that we expect to carry it has
71 machines of 8 cores: a coordinator, 16 controllers and 54 for nodes.

## The run: enrollment collapsed

Commit 103c6f8d, seed 27011, three regions 30, 30 and 60 ms apart, and a limit of 20,000 open files for each process. The machines' network is a
userspace tunnel that carried about 12,000 packets a second into a controller and 23,000 out of it. We stopped the run after about two minutes, so
**neither question has an answer.**

| seconds | live nodes |
|---|---|
| 14 | 11,601 |
| 45 | 33,724 |
| 71 | 40,968 |
| 102 | 43,656 |

At the end 196,000 nodes had enrolled, and 150,000 of those counted as offline. What we saw on the controllers:

- The tunnel's threads were saturated, and the controller's own were not. `apply` took a tenth of a core or less.
- Each of the three that we sampled had about 4,100 half-open connections, had sent 320,000 to 570,000 SYN cookies, and was near its limit of open files. Only 600 to 2,700 of a
  controller's connections were uplinks, and about 5,000 nodes in all had a direct session. The rest never got that far.
- 14,690 proxies had enrolled, of which 8,528 were up. The scenario makes every server a proxy, and each keeps up to five uplinks and pings one every 150 ms.
- Some controllers lost their leader or stopped committing, and sent their nodes away.

At 70 s, 97,000 nodes had last been refused a connection, which we take for a proxy that was not listening yet. Another 139,000 had been closed, and 119,000 had failed
in a TLS handshake.

Our reading, which no experiment has confirmed: a node whose proxy is not ready dials the controllers itself, and repeats that at least every 2 s. Those attempts
fill the interfaces, so that the proxies cannot enroll or keep their uplinks, which sends more nodes the same way. Control-only nodes hid this, because they enroll
128 at a time and never fall back, and loopback has no packet limit.

What to try, on one machine with full agents and a low `controller_packets_per_second` that also limits what a controller receives:

1. A backoff for direct dials that keeps growing while controllers refuse, so that the fleet's rate of attempts is bounded by what they admit.
2. A node with `--control-proxy` that waits for its proxy for much longer before it dials directly, since it has no flow to protect yet.
3. Fewer pings and standby uplinks for a proxy with few sessions.

## The question for the second run

The collapse reproduces on one machine once the kernel limits the controllers' packets, and `start-without-a-storm.md` removes it there, at 45,000 nodes on three
controllers. That run cannot show what does not grow in proportion: every replica applies all 500,000 nodes' entries, the leader replicates to 15 others, and the
real tunnel's queue is unknown. So both questions stand, for the same 71 machines. We stop the run as soon as it stalls.

## The second run: the pacer came too early

Seed 27021, stopped after 70 s. Enrollment reached 153,000 live nodes in 15 s, and then stalled near 180,000. The controllers did their handshakes at up to 15,000 a second, so
the nodes waited behind the pacer, for their commits. Queries to the relays then rose from 7,000 to 30,000 a second on the first eight controllers, and
2,000 TLS connections a second arrived at each. An interface carried about 70,000 packets a second, more than the first run had suggested.

A turn now lasts until the admission, any two late controllers slow the pacer down, and a node without peers waits longer for a relay. The questions for the third run are the same.

## The third run: enrollment and first contact pass, and the rotation does not

Seed 27022, with the same machines.

| phase | result |
|---|---|
| enrollment | 91 s, with 13 packets and 4 ms of controller CPU for each node |
| first contact | 1,384,343 flows in about 57 s |
| a rule change for every node, until `complete` | 0.8 to 1.1 s, and about 1,000 log entries |
| a rule change for one site | 0.30 to 0.44 s |
| rotation | not finished after 110 s, when we stopped the run |

In the rotation, `apply` took 75 to 90% of a core on each replica, for 5.6 million peerings and about 1,000 entries a second. The slower replicas fell thousands of entries behind and sent their nodes
away. Each also wrote a snapshot of 300 to 490 MB every 15 s. The run was stopped before its check, so it has no p99 and no verdict.

The fourth run asks whether the rotation, the renumber and the return finish, now that an entry's cost no longer grows with the open waves, and waves wait for a lagging replica.
One machine cannot answer that: it has neither 16 replicas of this state nor full agents for 5.6 million peerings.

## The fourth run: the renumber starts a storm of queries

Seed 27023. Enrollment took 50 s and first contact about 70 s. The rotation was enforced after 51 s, and the longest entry of a rule change fell from 112 to 17 ms. Three seconds into
the renumber, the controllers' pings became late; we do not know what came first. Half of the nodes then sent a relay about 1.5 queries a second, nearly all of them answered, and that
did not end in the 50 s until we stopped the run.

An idle fleet sent 50,000 queries a second, because each node tested UDP after every echo. A delay of a second turned each of those into three queries, a TLS dial and a search for a standby. In a
large fleet only the end of a stream is now tested, and a query on which no traffic depends is repeated after 4 s instead of 200 ms. The fifth run has the fourth's question.

## The fifth run: our own sample was an amplifier

Seed 27024. Enrollment took 88 s, and first contact collapsed in its first seconds. After three minutes half of the fleet was offline, and the leader still got 50,000 queries a second. We let it run for too long.

Reading the code showed a cause. A node had begun to ask only two other relays at its start, and all of them once *any* relay was silent. So a later delay sent it to the five relays that it had never asked, and their
silence counted as a firewall, after which it sent a keepalive every second. The check now ends for good once the sample has answered. The sixth run has the fourth's question.

## The sixth run: enrollment collapsed again

Seed 27025. These machines were slower: the leader's tunnel took 65 to 70% of a core before the load began, and the pacers held enrollment at 2,500 to 10,000 nodes a second. About 80,000 nodes were refused by their
proxies for over 20 s, as in the third run; we did not find out why. At 55 s, with 182,000 nodes live and hardly any admission, retransmissions and relay queries rose on all controllers that we sampled. The
fleet had not recovered 65 s later.

The long timeout for routine queries is removed again, in "Restore the short timeout of routine queries to relays". It cut an idle fleet's queries to under half, but both runs with it failed earlier than
the two before it. With the limit on IDs set to 0, it also failed two tests of the data plane: an idle node noticed the loss of UDP too late.

## Where this stands

| run | enrollment | first contact | rule changes | rotation | renumber |
|---|---|---|---|---|---|
| 1, 2 | collapsed | | | | |
| 3 | 91 s | 57 s | 0.8 to 1.1 s until `complete` | collapsed | |
| 4 | 50 s | 70 s | 0.8 to 1.0 s | 51 s | collapsed |
| 5 | 88 s | collapsed | | | |
| 6 | collapsed | | | | |

**No run has passed, and none has a p99.** The idle load takes over half of what these interfaces carry, and once they are full the system does not recover. What keeps them full is the relay: 15,000 to
50,000 queries and 1,000 to 3,000 TLS connections a second on each controller. The next steps, in the order in which we would try them:

1. Run dedicated relays on machines of their own, so that their overload cannot stall an uplink. The lab puts them on the last machines, which also run nodes.
2. Let a loaded relay say so in its answers, and have a node then wait before its next query and dial no TLS.
3. Make the pings between controllers rarer for non-voters. Each of the 16 pings the 15 others 20 times a second.

## The question for the seventh run

Does the fleet stay up through the renumber once 12 dedicated relays, on machines of their own, take the queries and TLS dials off the controllers' interfaces? And what is
the p99 of a rule change? One machine holds neither the agents nor 28 interfaces. The cluster is that of the earlier runs, plus 12 machines of 4 cores.

## The seventh and eighth runs: the first p99

The seventh (seed 47001) enrolled in 56 s. One machine took 1.7 times as long as the other 82 for a loop of system calls, its CPUs saturated in first contact, and its 9,000 nodes lost their
sessions. We stopped the run, and left that machine out. The same may have ended the fifth and sixth runs, in which we sampled only controllers.

The eighth (seed 47002) played the whole timeline, with a p99 of 255 to 297 ms. **It failed P3, with 19,376 violations,** which began when the 25,000 gateways returned. Within 3 s each relay
got 2,500 TLS connections a second, which is all that its machine can take, and some stayed there for 30 s. The machine of the second-largest hub then saturated too.

A test with two nodes whose IDs are over 4,096 showed both causes:

| cause | dials in the test | fix |
|---|---|---|
| A returning node took the rounds that had failed in its outage as proof that UDP is blocked | 1 for each return | The end of an isolation restarts the open queries |
| A relay that answered after 3 s got a dial for every routine query, which kept it slow | 18 in 70 s for each node | The long timeout of routine queries is back |

The long timeout had shown no gain in the fifth and sixth runs because it did not work: any controller message during an open query counted as a need, and restored the short one. Nothing had tested
it. A message now adds one round, and only from the second on, so an idle node dials after 4 to 6 s. That also removed the gap of 2.4 s that a metered node had with the limit on IDs set to 0.

The question for the ninth run is whether the return passes with these fixes. It has 84 machines for nodes instead of 53, because their CPUs were 90% busy at the peak.

The question for the tenth is whether the fleet survives a power loss of the leader in a rotation, and a partition of five machines in a renumber. Both need separate kernels and disks.

## The ninth and tenth runs pass

Both were on 113 machines, with commit 265effd9. The ninth (seed 47003) had a p99 of 156 to 179 ms, and the gateways were back in 12 s. It changed the fixes and the number of machines together, so
neither has a gain of its own. Spreading a renumber's address reports, which was in the same build, cut its log from 93 to 9 bytes a node. [where-the-time-goes](where-the-time-goes.md) has its phases.

The tenth (seed 47004) lost the leader's power in the rotation, and 29,765 nodes for 16 s in the renumber. The longest gap was 428 ms. No change happened to be submitted during the election, so the scenario now submits one every
500 ms. The restarted controller needed 13 s to catch up, and one change took 12.6 s to be reported as `enforced`, although its last node had it after 0.5 s. That is not traced.

The last runs ask whether the final build passes three times with new seeds and once with those faults, and whether `small-sites-300000.toml` passes. They use the same cluster.

The first two of them failed in the enrollment, and [three changes were taken back](proxies-first.md#what-was-taken-back). The questions stand for the build without them.

## The last runs

Commit 5b60920 passed three times on 106 machines (seeds 47041 to 47043), with a median p99 of 218, 309 and 208 ms. Its run with faults (47044) has no verdict: our budget for the machines ended 15 s into the
gateways' return. Until then the leader's failover took 0.8 s, and one change after the partition took 35 s to reach its last node, which we did not trace. `small-sites-300000.toml` did not run.
