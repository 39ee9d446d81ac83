# A download stalled after a pause, and a reconnect from the same port hung

**Found by** a model tester.

**Symptom.** A download from a `--tun` node resumed 12 s after its reader did. A client that had aborted a connection during an
outage could not connect from that port again.

**Cause.** smoltcp rounds its scaled window down, which moves the right edge back by up to 31 bytes. It dropped what Linux had
already sent there, and Linux backed off while the window was closed. Separately, the adapter dropped a SYN, or a distant segment,
on an open connection without an answer.

**Fix.** Every advertised window is one unit smaller than smoltcp's, so it accepts all that any of them allowed. A rejected
segment gets an acknowledgement, at most one in 500 ms, to which a peer without the connection answers with a reset.

**Tests.** `data_within_any_advertised_window_is_accepted` and
`segment_of_another_connection_on_the_same_ports_gets_one_acknowledgement` in `ceview-stack`, which failed without the fix.

**Cost.** Each receive buffer has 32 more bytes, so that the window keeps its size. The first version lacked them, and the last
bytes of a 1 MiB upload to a stalled reader then took a probe each.
