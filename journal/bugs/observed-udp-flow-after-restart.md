# An observing node forgot the direction of a UDP flow at a restart

**Found by** a model tester.

**Symptom.** A server streamed to a subscriber that was no peer yet. After the agent's restart the server counted as the initiator, so filtering ended the stream although a rule allowed it.

**Cause.** Only TCP connections with such machines were stored.

**Fix.** The flow file also has the observed datagram flows. A busy one is stored again once a minute.

**Cost.** About 20 bytes for each flow and minute. Release 0.5.0 reads the file up to the first such entry. They are last after a clean stop, so only a downgrade after a crash loses flows.

**Test.** `observed_udp_flow_keeps_its_initiator_through_a_restart`, which was expected to fail.
