# One hung disk kept rule changes from `complete`

**Found by** two model testers.

**Symptom.** With a node's file system frozen and a rotation or renumber open, `policy apply --wait complete` waited until that change's deadline. With offline start it needed no other change. The node was `live`
without an error. Release 0.5.0 waited 2 s.

**Cause.** An acknowledgement waits for the write of new keys, ranges or an offline-start lease. [An addition waits](complete-before-enforced.md) for each live node without an error, and a write that
never returns was no error.

**Fix.** A write that has been in flight for 10 s is reported as the node's error, until it returns. That is as long as a silent node stays live.

Treating it as a failed write would also release the acknowledgement. That lost: on a disk that is only slow, a gate would then open before a retired key is erased or a new range is stored.

**Test.** `a_hung_disk_is_reported_and_holds_no_rule_change`.
