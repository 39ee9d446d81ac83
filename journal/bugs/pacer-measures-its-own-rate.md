# The pacer measured its own rate, and fell to its minimum

**Found by** a model developer, when an unrelated change made `a_rotation_with_rule_changes_stays_within_the_interfaces` fail.

**Symptom.** That simulation passed with two of seeds 1 to 6. In the others, a rule change had a p99 of 157 to 168 ms, with a limit of 150.
On an interface of 60,000 packets a second, three of the six dropped 2,200 packets.

**Cause.** Nodes have the same order in every burst, and one replica's first 900 were distant. With a rate and a round trip from an earlier burst,
the pacer reached the near nodes before any receipt came. Theirs then overtook all those of the initial window.

1. The rate was measured between messages that the pacer itself had spaced, and divided by 2.5 again. It fell from 46,700 to the minimum
   of 20,000, and every later burst repeated that measurement.
2. The round trip was measured from the start of the burst, so it included the pacer's own delay: 13 to 25 ms instead of 2. The pacer takes a round
   trip's packets as drained without a receipt.

**Fix.** A receipt carries the time at which its message was sent. A sample lowers the rate only if its receipts are further apart than its
messages were. The round trip is that of the first receipt's own message.

| pacer | seeds that pass | worse p99 of each seed, ms | longest queue | drops at 60,000 a second |
|---|---|---|---|---|
| before | 2 of 6 | 134 to 168 | 601 | 0 to 2,228 |
| the rate alone | 10 of 10 | 94 to 101 | 995 of 1,000 | not run |
| **the rate and the round trip** | 10 of 10 | 94 to 117 | 660 | 0 in six seeds |

**Cost.** The same run takes 14.6 to 15.9 packets for each node instead of 13.8. Up to one round trip of distant nodes can pass at the start of a burst.

**Limit.** A first burst whose initial window is half distant nodes still runs near the minimum rate. The next two recover.

**Test.** `distant_nodes_at_the_start_of_each_burst_do_not_reduce_the_rate`, whose bursts took up to 371 ms without the fix and 188 ms with it.
