# An access grant ended early after an outage of the controllers

**Found by** a model tester.

**Symptom.** After 30 s without a majority, a later grant of 60 s ended after 30 s at nodes that lost their uplink soon after it.

**Cause.** The replicated clock had stopped, so each node's anchor from before the outage was ahead of it. The correcting renewal was spread over a quarter of the grant.

**Fix.** A node renews at once if its anchor takes more from a grant than the drift and 1 s.

**Cost.** After an outage, the nodes of a wide grant renew together. A node that loses its controllers within that round trip still ends the grant early.

**Test.** `time_without_a_majority_neither_lengthens_nor_shortens_a_grant`.
