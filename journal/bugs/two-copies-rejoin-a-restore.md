# A copy forwarded in a restored epoch that had no record of it

**Found by** seed 12076024 of the simulation.

**Symptom.** A backup had a node's enrollment, but not its first connection. After the restore, the node and a clone connected at once, and both loaded
a snapshot. The state named the clone, while the original forwarded on its lease from the lost history (R17, R28). Until the original's `Identify`
committed, only `nodes~lost` covered it.

**Cause.** A node without a known instance admitted any, and committed the instance afterwards. That is safe for a new node, which forwards only after a
later commit. One that rejoins a restore already has a lease. The recent changes to the order of sessions were suspected, and have no part in it.

**Fix.** An unrecorded instance with a view of an earlier epoch resyncs first. Only one resync of an incarnation takes effect, so the other copy then counts
as a new instance and discards its lease. `apply` is unchanged.

**Test.** `an_unknown_instance_with_a_lost_history_is_committed_before_its_snapshot`, which failed without the fix.

**Cost.** One round trip and one commit for each node whose instance the backup lacks.
