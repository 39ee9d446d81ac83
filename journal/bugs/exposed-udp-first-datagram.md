# An exposed UDP service lost the first datagram after its restart

**Found by** a model tester.

**Symptom.** It happened if one datagram had arrived while the service was down.

**Cause.** The kernel kept that datagram's ICMP error, and failed the next send with it.

**Fix.** After a failed send, the forward resolves the service again and repeats the send once. A closed port no longer ends a
session.

**Tests.** `restarted_service_gets_the_first_datagram`, which failed without the fix.

**Cost.** None.
