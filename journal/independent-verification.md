# An independent check of the last features of 0.5.0

The tester was a model that had written none of Ceview. The machine had 32 cores and a load average of 40 to 150 from other work. Its scripts are not in this repository.

## Parts, stages and expiry

The history checker had been tested for these only on written histories. A build that removed one gate then ran real scenarios:

| removed gate | scenario | verdict |
|---|---|---|
| `PartQueue` | `day-parts.toml` | 686 violations, with P2 |
| `StagedRules` | `staged-rules.toml` | 336 violations of P6 |
| `AccessCountdown` | `access-expiry.toml` | 584 violations of P2 |
| `StagedDestination` | `staged-rules.toml` | **Passes.** Only the model check and a scripted simulation notice it |

With every gate, all three pass. In `day-parts.toml`, 20 of 622 changes were late, all in the two held parts.

`freight-control-staged-40000.toml` ran three times on 6b7f4181, on 14 cores. A change to one of 200 parts was `enforced` after 17 to 31 ms, and the slowest advance of a site after
13, 23 and 23 ms. 38,000 of its nodes are control-only. Release 0.4.0 cannot run that scenario, so there is no alternating comparison.

Three teams applied about 35 commits with `examples/git-pipeline`, through 10 to 12 kills, pauses and partitions of the leader, and with one site isolated. Probes through the tunnels
matched each commit, and only the isolated site's part queued. The first run found that the script could not remove a rule of that site, because `--max-ended` refuses at any value while
neither end reports. It now takes `MAX_ENDED=none`, and two more runs passed.

## Leaks and lost data

| design | new cases | result |
|---|---|---|
| [connection tracking](connection-tracking.md) | 108 UDP flows with low, high and equal ports, and random kills and stops around a removal | No leak, and no lost reply |
| [fencing](fencing-tokens.md) | Two successive copies of a disk image, with a `--tun` or userspace peer that also crashes | The peer accepts only the last copy |
| [the formation period](formation-period.md) | Images from before the first start, after a write and after one `join`, each started three times | No read or write is answered |
| [a stopping agent](agent-stop.md#what-remains) | 120 streams with random lengths and stops | **One was lost with a clean end for its writer.** That is now a known issue |

## A clean clone without root

On 8b2b1334 and 2 cores, the demo passed in 18 s after its build. The Debian package installed into a temporary root, and ran a controller and an agent, without systemd.
`cargo install --git` worked on 6b7f4181.

`tools/run-tests` needs over an hour on 2 cores. `every_schedule_keeps_the_promises` alone took 1,032 s and about 10 GB. The tests other than the model checks took 55 minutes in all, in four
partitions of 2 cores each. Three of 2,022 tests failed:

| test | cause |
|---|---|
| `every_freight_variant_expands_at_small_scales` | It expanded a new scenario on too few machines. Fixed |
| `the_leadership_settles_in_a_ring_of_firewalls`, in 1 of 3 runs | Its firewall holds up to 1,086 descriptors, and the soft limit was 1,024 |
| `a_node_leaves_a_paused_proxy_and_a_rule_change_reaches_it`, in 1 of 2 runs | The proxy's ephemeral UDP port was in use for TCP |

A second run of `counts_for_each_node_stay_within_their_limits` on 2 cores also failed: enrollment made 576 log entries, and its limit was 567.

## The release's build

These ran on the product code of 5b60920, beside a full CI run.

| check | result |
|---|---|
| simulation seeds 49,000,000 to 49,099,999 | none failed. Two of about 52,000 earlier seeds had, and both are known issues of metered nodes |
| the combined promise check, five scenarios with two seeds each | 8 passed. Two had a takeover although no gateway had failed, which is a known issue. None had a leak, a lost write or a wrong answer |
| acceptance suite | 103 of 105. The certificate's test passes [adapted](outside-suites.md). `test_usage_queries_do_not_stall_a_hub` had a round trip of 0.29 s against 0.25 s, and passed a second run |
