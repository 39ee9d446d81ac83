# A large datagram was lost at a relay after a pause

**Found by** a model tester.

**Symptom.** A 40,000-byte datagram never arrived if the link had been idle for 30 s.

**Cause.** Only 64 frames could wait for a new binding, and the datagram has about 100.

**Fix.** The queue holds 2 MiB, which is several tunnels' full packet queues. Its 1 s limit stays.

**Tests.** `the_fragments_of_the_largest_datagram_wait_for_a_new_binding` in `ceview-tunnel`, which failed without the fix.

**Cost.** Up to 2 MiB for each relay that does not answer.
