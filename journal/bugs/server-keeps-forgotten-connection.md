# A server keeps a connection that its client has forgotten

**Found by** a model tester. Release 0.3.0 has it too.

**Symptom.** Under a one-way rule, a `--tun` server returned from a cut-off of 700 s, or from a stop of 140 s in which its client had aborted. Its accepted
connections got no reset. Nor did a server that wrote after its userspace client's agent had been killed and restarted.

**Cause.** The client's filter has forgotten the flow: 10 min after a cut-off, 2 min after a reset, or in the restart. The server's segment then has no rule
for its own direction, and is dropped without an answer. The tests had symmetric rules.

| option | drawback |
|---|---|
| answer every such segment with a reset | ends live connections whose entry was evicted or has expired |
| pass it if the other direction is allowed | delivers segments that no allowed flow has |
| keep a revoked TCP entry for its remaining 24 h | covers the cut-off and a [restored rule](restored-rule-leaves-dead-connection.md) only. It prolongs peerings, and eviction must take such entries first |

**Test.** `a_server_is_reset_after_a_long_cut_off` is expected to fail.

**Settled** by the [stored connection-tracking table](../connection-tracking.md), which also lists what remains.
