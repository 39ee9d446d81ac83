# What an enrollment and a return cost

## Problem

Every node enrolled on a direct connection and then moved to a proxy, so it cost two handshakes and a TCP connection of its own. 400,000 nodes took 82 to 226 s on real
machines, with full interfaces (`ten-times-the-fleet.md`). A control-only node, which enrolls through its proxy, cost 3 to 6 packets and 560 to 940 µs.

## How a new node finds a proxy

| option | result |
|---|---|
| The controller names one before the handshake | Still a TCP connection for each node, and the answer is not authenticated |
| Addresses in the token | Agents of 0.4.0 could not parse it, and one token for a fleet cannot name each site's servers |
| The last offer on the node's disk | Serves restarts only, and a node that has moved would wait for a proxy that it cannot reach. Not built |
| `--control-proxy`, with a name or an address | Chosen. The proxy needs no trust, so the option adds none |

A new node insists on these proxies for 20 s. Racing them against the controllers was rejected: when a site starts at once, its proxies refuse for the
first second or two, and every node would enroll directly after all.

The first run found a bug: an agent reported no connection after a `Welcome` through a proxy, because it had learned the controllers' addresses only from
direct sessions.

## A return

After a direct dial had failed, a node was meant to try a proxy next. But the proxy had failed for the same outage and was avoided for 5 s, while
the backoff is at most 2 s. So most attempts were direct. Now the first proxy that was never at fault is tried again in each round, except on a metered link. The
direct attempt stays in each round, because only it bounds what a hostile proxy can delay. The offered proxies also race for the TCP connection, 100 ms apart.
Neither change was measured by itself.

| after the fault | nodes | time |
|---|---|---|
| a fifth returns, until all are live | 40,000 full agents, 32 cores | 3.5 and 2.1 s |
| a majority restarts, until the last node is connected | the same; the probes take about 20 cores | **8.6 and 8.9 s**, of which 1.7 and 1.1 s are the restart |
| the same | 10,000 full agents, 16 cores, a fifth of the probes | 2.7 s |
| a fifth returns, until all are live | 500,000, control-only, 16 busy cores, slow heartbeats | 7.1 s |
| a majority restarts, until a rule change is enforced | the same | **79 s**, of which 38 s are the restart (`large-snapshots.md`) |
| a fifth returns | 500,000, control-only, 32 idle cores, final build | 6.5 s |
| a majority restarts | the same | **41 s**, of which 7 s are the restart |

Five controllers and all nodes share the cores. The two surviving controllers take 220,000 sessions each, where an even share is 100,000. At 40,000 nodes the controllers had 23,000
connections at the peak, so many nodes still return directly.

## The handshake

The profile of a handshake had ring's Ed25519 on top, and the tunnels already use AWS-LC. rustls now gets its key exchange, its
verifier and the controller's signer from there. Enabling rustls's own AWS-LC provider would also have replaced the ciphers, and was not tried.

`cargo bench -p ceview-proto`, alternating on an idle machine, gave 201, 208 and 192 µs for the controller's end before, and 136, 146 and 131 µs after.

What remains is flat. The curves are about a fifth of a controller's samples in an enrollment, `apply` an eighth and Raft a sixth. Packets did not fall: with heartbeats
an enrollment costs 5.0 at 250,000 nodes and 7.4 at 500,000, probably because the nodes that are already live send them for longer. The log
fell from 234 to 190 B, which is the gain of sets in the log. At 500,000 nodes with heartbeats the controllers used 840 to 980 µs for each node, so no less than before.

## Tokens

Creating a token searched all tokens for the new one. It is now a lookup, and the lab sends 192 requests at a time and not 64. With 16 controllers on a busy machine, the two together raised
the rate from 600 to 1,660 a second: 40,000 tokens take 24 s. One run each.

## The 13,901 flows without a reply

One run of `freight-400000.toml` ended so, and left no evidence. The number is not that of one hub or machine: with that seed the busiest hubs have 28,315, 16,045 and
11,779 flows, and each machine sends about 24,600 and receives 21,000 to 50,000. A hub with about 28,000 peers that uses a public proxy, in three regions, finished first contact in 10 s
on one machine. **The cause is unknown.** The lab now prints the first step that each waiting node lacks, and the state of the most awaited hubs.

## A cost that the handshake benchmark missed

`PrivateKey::generate` starts AWS-LC's generator, which first collects CPU jitter. That took `policy apply` from 12 to 55 ms, and showed only as the
timeout of a test that applies 600 policies. Key shares now come from the operating system's generator. In a development build the command then took
19 ms, against 25 ms before AWS-LC was used for TLS.
