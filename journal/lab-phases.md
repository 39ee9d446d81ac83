# Measuring where a phase's time goes

**Problem.** The report had a p50, p99 and maximum for each change, and the first and last controller's stages. It could not say what the
machines did or why the last nodes were last. A run whose set-up failed, or that lost a machine, had no report at all.

## Options

| option | verdict |
|---|---|
| Derive everything from the history | Not built. At 500,000 nodes the check takes 100 s and 20 GB, starts after the run, and needs every machine |
| Read the counters at a change's start and end | Not built. The first read delays the request, and the time of the 90th percentile is known only afterwards |
| A histogram from each machine | Not built. With keys for controller, group and path it would be about a quarter of the raw times' size, by estimate |
| Nodes keep their latest finish times, and machines sample their kernels every 20 ms | Chosen |

When a phase ends, the coordinator reads the finish times, about 15 bytes a node. It computes the 90th percentile, and then asks each machine for its
counters at three past times, which the machine interpolates. Nothing is sent before or during a rule change.

Clock offsets are measured again for each phase. Clocks that differ by 20 ppm drift 12 ms in a ten-minute run, a tenth of a rule change. The same offsets
convert the controllers' stages, so those do not include the difference of the wall clocks.

## What the figures can hide

A node that has not applied a change cannot know that it is in the audience. A rule change that completes past a silent node would so look fast. It
is printed as `OPEN`, and measured again once it is enforced. In an overloaded run of 2,000 nodes, one change had a p90 of 2.8 s as `OPEN`, and 4.5 s in the end.

The checker still derives its own figures from the history. With 402 nodes on nine loopback machines both gave a p99 of 159.8 ms for the first rule
change, and 762.4 ms for the rotation. `interrupted_timeline_reports_its_phases_and_is_checked` compares them. The sampler's own cost was not measured.
