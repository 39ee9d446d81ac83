# Five interrupted resyncs locked a node out

**Found by** a model tester.

**Symptom.** The controllers knew none of its keys.

**Cause.** They had committed the first offer, and their answer was lost. The full key ring evicted the oldest key that the
view did not name, which was that one.

**Fix.** `ResyncRequired` names the committed keys, and the ring keeps those.

**Tests.** `interrupted_resyncs_never_erase_the_committed_key` in `ceview-node`.

**Cost.** Up to two keys in that message.
