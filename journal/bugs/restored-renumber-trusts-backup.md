# A restored renumber retired the only address of a node

**Found by** a model tester.

**Symptom.** The backup was from the drain of a renumber that was aborted later. After the restore, a node that had not
resynced lost its peers.

**Cause.** The gates of the switch and the retirement counted acknowledgements from the backup.

**Fix.** From state version 5 a node switches only after it has acknowledged the new epoch, and the drain starts only when
no known node can run the lost history.

**Tests.** `acknowledgements_from_before_a_restore_neither_switch_nor_retire` in `ceview-rollout`.

**Cost.** After a restore, an absent node holds a retirement until its lease ends or it is confirmed down.
