# A controller without a free descriptor stopped, or trusted a copied disk

**Found by** a model tester who read `get_current_snapshot`, and by a search for the same mistake.

| symptom | cause | fix | test |
|---|---|---|---|
| `EMFILE` stopped Raft for good when a peer needed the snapshot, or just after one was written | openraft treats each error of the state machine as fatal | The error is part of the snapshot's data. It fails the transfer, which is repeated | `a_snapshot_that_cannot_be_opened_fails_only_its_transfer` |
| A copy of a single controller that waited for its operator resumed by itself, and could fork its cluster | It reads `origin` again while it waits, and took any error for a deleted file. An unreadable boot ID likewise contradicted nothing | Only `ENOENT` confirms a disk | `a_waiting_copy_does_not_resume_when_it_has_no_free_descriptor` |

Neither fix has a cost.
