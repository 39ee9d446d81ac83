# Hostile proxies in the simulation

## Problem

A proxy is not trusted, and may delay a removal for at most 5 s (R30). Only unit tests of single timers said so.

## The model

The proxy forwards whole messages between two simulated streams, and the production `UplinkMonitor` chooses its replica.
A fault combines delays of handshakes and messages, a trickle, holding from the first update or in one direction, closing,
and a stall. A hostile proxy ignores the loss of its tag, and a third of them are hostile for the whole run. The
multiplexer is left out, and the controller's watch of an uplink is a model.

Neither a proxy's fault nor one unreachable controller counts as a node's fault. Those runs use the default `grace` of
10 s: with 3 s, a deadline cut nodes off within the 5 s that a proxy may take.

## What failed

At first 22 of 2,000 seeds failed. None broke the 5 s: the slowest rule change in the scripted attacks took 3.9 s. The
damage was to availability.

| fault | fix |
|---|---|
| A proxy held a metered node's lease grant, and the lease ended before the next heartbeat. | A request that is unanswered at half of the lease acts as a prompt. |
| A proxy delivered the view, and closed each session just before the grant. | With less than 8 s or half of its lease left, a node dials directly. |
| Only rule changes caused prompts, so a rotation's deadline cut off a metered node on a broken path. | Any generation does, after 4 and 6 s. Sooner would add packets to a slow fan-out. |
| The delays of several proxies added up to `grace`. | A node that leaves a proxy moves to none for 11 s. With 5 s after failures only, 1 of 12,000 seeds still failed. |
| A proxy that closed each session after 1 s caused 727 dials of a metered node in 20 minutes. | Its sixth close counts as its fault. That failed until the count also survived the proxy's absence from an offer. |
| From reading: the controller that a node cannot reach could be the sender of its prompt. | Another one sends. |
| From reading: the held answer to an older heartbeat refuted a prompt. | The node sends another heartbeat, under the same deadline. |

Now 15,000 seeds pass. They have 1,525 rule changes or revocations for a sound node behind a faulty proxy. Each of the
first six fixes was removed in turn, and a test in `control_connection.rs` failed. The last has a unit test. Doubling the
proxy's timeout fails the scripted attacks but not the 400 quick seeds, which do notice missing prompts.

A metered node that prompts cannot reach still depends on its 25 s heartbeat.
