# Gaps and late gateways when thousands return in a rotation

**Found by** model testers, on release 0.3.0, in two scenarios of 40,000 nodes on one machine of 32 cores. **Open.**

| scenario | 0.3.0 | commit 3a97556, one run beside other work |
|---|---|---|
| `rotations-with-outages` | 2 to 7 flows to the busiest hub pause; 44 to 63 gateways stay offline for over 10 s | 7 flows pause for 6.2-7.0 s, against a limit of 6.1 s; 72 gateways |
| `changes-with-controller-faults` | TCP gaps of 5-9 s, late gateways, and in one of two runs an early `enforced` | no gap over its limit and no early `enforced`; 41 gateways are switched late in a renumber |

**Traces.** One run of each on commit 414c202, confined to 23 cores beside other work.

- **Late gateways.** The controllers had a limit of 20,000 open files. After the leader's kill, the other two filled up at 18,676 nodes each
  and logged that they refused more. The leader restarted after 7 s. The one gateway that was traced connected 5.7 s after that.
- **Gaps.** As the gateways returned, the hub's delay rose to 0.3 s twice, 2 s apart, and it lost 8% and 34% of half a second's probes.
  A flow with an interval of 2 s can lose a probe in both. The 23 cores had no idle time in one sample near then. Where the datagrams
  were dropped is not known.
- **`changes-with-controller-faults`** kept the 23 cores busy for nearly all of its timeline, and failed every check but P1. The P2 and
  P5 findings that were read are TCP data that reached the application over 10 s after it was sent. Whether it had passed the filter
  in time was not checked. Late edits of one operator also overlapped, and one replaced another: without `if_match`, only other
  operators' changes count as unseen.

**On an idle machine.** One run of each on commit cd0e948, with all 32 cores. Both still fail.

- **`rotations-with-outages`** passed P1 to P6, so no gap was over its limit. The CPUs were at most 84% busy over 5 s. 139 gateways were
  offline 10 s after their return, and the last recovered after 15.8 s. The two surviving controllers again refused nodes at the open-file
  limit, which cannot be raised on that machine. The kernel dropped 6,267 datagrams at full receive buffers as the 8,000 gateways returned, and
  none at any other time, which is the likely cause of the earlier gaps.
- **`changes-with-controller-faults`** passed P1, P2, P4 and P5, so nothing was `enforced` early. One TCP flow paused for 3.3 s against a
  limit of 3.0 s, and there were 11,325 findings of a node that was late for a change. The CPUs were 97-99% busy for the 15 s around the gap and the ten
  findings that were printed, just after the majority returned. The one gateway that was traced applied its backlog about 13 s after that return,
  and was listed as `offline` until then.

**At a load average of 86,** `rotations-with-outages` on commit 5cc9a66 failed P3, P4 and P6. The one hub that was traced had been
cut off, although it had no fault but the lack of CPU time. Its peers then retired their keys.

**The early `enforced`.** `changes-with-controller-faults` ran twice with 10,000 nodes on commit a83c0e2, on 20 cores beside five builds.

- With no priority over the builds, the checker reported changes as `enforced` up to 54 s early. In the 10 s after the majority returned,
  only about 340 nodes reconnected. The others, unheard for over 30 s, then became `offline`, and the open changes became `enforced` in
  the same second. That is the documented meaning. The checker counts a node as live unless the scenario gave it a fault, and it does not
  know of a lack of CPU time. One node list that still said `live` 0.1 s later had been read before: two reads of single nodes that
  ended earlier said `offline`. The run timed out with two requests unanswered, one of which the checker reports as saved twice.
- With priority, P1 to P5 passed, no gateway was late, and the longest TCP gap was 0.9 s. One of 2,003 changes missed the checker's bound
  for `complete` by at most 2.3 s. It was waiting for a node when every controller was killed. The bound of 12 s from their restart likely
  leaves no room for an election, the 10 s after which that node is offline, and the 2 s in which others still arrive.

**Late gateways with 10,000 nodes** had [a cause in the lab](partitioned-nodes-hold-handshake-slots.md). With its fix, `rotations-with-outages` passes
at that size.

**With that fix at 40,000 nodes,** one run of each on commit 183b266, with priority over several builds. Both passed P1, P2, P4 and P5, and both failed.

- **`rotations-with-outages`:** 34 gateways were late, and the surviving controllers peaked at 18,674 and 18,664 nodes. There were 1,197 gaps over
  their limit. As the 8,000 gateways returned, the CPUs were 98% busy, and the kernel dropped about 200,000 datagrams.
- **`changes-with-controller-faults`:** 93 gaps over their limit, and 158,011 findings under P6.

**Wrong guesses.** `nice` seemed to give a run priority, but the kernel groups processes by session first. An idle share of 10-40% seemed to rule out a shortage of CPU time. That figure covers the whole machine, and was 27%
while the run's own cores were saturated.

**Failed attempt.** A restarted replica's relay may have no route through a gateway's NAT, so the other replicas were made to send its
prompts too. In the simulation, 12 metered nodes behind NAT returned after 2.6-2.9 s with and without that change, so it was not kept.
It was not tried on real processes.

**Test.** `.ci/run scale` expects both failures. It is no default stage, because the result depends on timing.
