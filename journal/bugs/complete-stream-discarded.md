# A complete stream was discarded if its reader paused

**Found by** a model tester.

**Symptom.** After the fix for half-closed connections, an upload from a `--tun` node was cut off if its reader paused for 135 s.

**Cause.** Linux forgets a closed socket after 60 s, and answers the next keepalive with a reset. The copy passed that on before
the data.

**Fix.** A reset or timeout after the peer's FIN, with nothing unacknowledged, is passed on only once the local socket has
delivered the whole stream.

**Tests.** `complete_stream_waits_for_its_reader_after_a_reset`, which failed without the fix.

**Cost.** The agent polls such a socket every 200 ms.
