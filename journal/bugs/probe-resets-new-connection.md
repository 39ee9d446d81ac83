# A startup probe reset a connection from after the start

**Found by** a model tester, in 6 of 6 runs. Release 0.3.0 passed 2 of 2.

**Symptom.** A `--tun` client's firewall had `reject with tcp reset`, and lost its conntrack entry for an idle connection. The connection was reset
although neither application had sent anything.

**Cause.** The server's agent had started less than 14 s before. Each round of [its probes](kernel-connections-after-restart.md) listed the
connections anew, so the later rounds included those from after the start. The server's kernel answered with an ACK, which the client's firewall
rejected with a valid reset.

**Fix.** Later rounds probe only the connections that the first round listed.

**Test.** `a_connection_from_after_the_start_gets_no_probe`, which needs root and failed without the fix.

**Cost.** None measured. Such a firewall still resets a connection from before its peer's restart, as it would at any segment from that peer.
That is a documented outcome of a restart, and a connection without a probe could hang.
