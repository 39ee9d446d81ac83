# A complete stream was lost if its half-closed reader paused for 5.5 min

**Found by** a model tester, with no fault.

**Symptom.** A stream of 500 kB to 3.5 MB through a connector ended after about 128 kB, with a reset. Its sender's close had completed.

**Cause.** Once both directions had ended, the agent closed its socket with data in the send buffer. Linux aborts such an orphan
when its window probes reach their longest interval, although the reader answers them.

**Fix.** The agent keeps the socket until the stream is acknowledged, as it did after a failure.

**Test.** `agent_keeps_its_socket_until_a_half_closed_reader_has_the_stream`, which failed without the fix.

**Cost.** That connection holds a descriptor, and is polled every 200 ms. If the agent stops, the kernel's limit still applies.
