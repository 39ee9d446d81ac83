# Overload without a collapse

## Problem

At 250,000 control-only nodes on about four cores, first contact never finished (`control-plane-baseline.md`). The controllers logged "reports are not
committing" 66 times and handed over the leadership 12 times. On 16 dedicated cores the same build and scenario passed in 144 s, so the
cause was not the size. It was what the system does when it is short of CPU time: four mechanisms that detect a failure each took load for one,
and each answer added load.

| mechanism | fired when | its answer |
|---|---|---|
| A replica's health | its batch took 3.5 s | closed all of its sessions |
| The leader's lag | it was 1 s behind, and any voter was not | an election, in which no batch commits |
| Silent replicas | another's batch was 650 ms older than its own | check requests to all of that replica's nodes |
| A node's `Hello` | it had no answer for 4.5 s, or 2 s through a proxy | another TLS handshake |

One batch in flight bounds only a replica's own queue. The others propose at the leader's speed, so a follower that is 20% slower, for example
because it has a third of the sessions, loses 0.2 s in each second of saturation. It reaches 3.5 s after 17 s, however small the batches are.

## Decisions

Only the chosen options were built.

**The signal is the apply delay, and each pong carries it.** The time of a commit was rejected, because a slow disk lengthens that without any load, and smaller
batches would then cost throughput. The gaps between a replica's batches in the state need no message, but cannot tell a slow replica from a dead one.

**The limit is a rate, not a batch size.** When another replica lags, this one's batches still commit in milliseconds, so even 1,024 units a batch would be
70,000 a second. The rate halves every 250 ms while a delay exceeds 400 ms, and otherwise grows by 15%. In the unit test's model, a follower with 60% of the leader's speed falls over
20 s behind in a minute without the limit. With it, followers with 20 to 90% stay within 3 s and get at least 60% of their capacity.

**A follower that lags for 5 s is ignored.** One starved controller would otherwise hold the cluster at the floor. A delay of the leader or of most controllers always counts.

**A shared delay excuses.** The health timeout restarts while the leader or the median controller lags about as much. A leader hands over only if its
delay is a second more than twice the best voter's. The timeout for a silent replica grows by twice the longest delay, by at most 3 s.

**An admission waits after its handshake, not before.** A handshake permit used to be held until the enrollment had committed. That bounded the queue, but the other
nodes waited for a permit, timed out, and dialed again: on real machines a controller accepted 3,500 connections a second and enrolled 200 to 700
(`ten-times-the-fleet.md`). Now the permit ends with the first decision, at most 2,048 admissions wait in the batcher, and the others wait on their
connections, with a `Queued` every 3 s. Refusing them instead would repeat the handshake, which is the expensive part.

## Results

The collapse needs a machine as starved as that of the baseline, and we did not reproduce it, so **no run shows the gain of these changes by themselves.**
With 100,000 control-only nodes on two cores, the old build and the new one had each enrolled 90,000 after 145 s, and neither logged a stall. The new build
had one election there, because a majority had missed the leader's pongs.

`freight-control-500000.toml` first passed on 32 idle cores with these changes, sets in the log and one frame for each proxy. No replica sent its nodes away. The
leadership moved once for lag, and 15,842 sessions were lost for a cause that we did not trace. With waves on credit as well, the leadership stayed, and 20 were lost.

## Uplinks

At 400,000 nodes one of ten controllers had 69,000 sessions where the mean was 38,000. A pong now says whether the controller is above the mean, and can ask a proxy to move. The field was
unused, so proxies of 0.4.0 ignore it. Answering "not serving" instead would have moved those too, but to a random controller in any region.
A move needs an excess of 6,000 sessions, so that a region with one controller keeps its sites in a fleet of 40,000. Only unit tests cover it, because control-only
proxies have no standby uplinks, and one machine cannot run enough full agents.
