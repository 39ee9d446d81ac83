# A disk from when a controller was alone formed its own cluster

**Found by.** A model tester, on real processes.

**Symptom.** After 1.8 s without peers it led alone, served stale reads and confirmed writes that were lost. It later
rejoined with a forked log.

**Cause.** Recovery asks the voters that the disk names, and this disk names none. A fork reuses log IDs, so Raft does not
notice it.

**Fix.** With one or two voters, a committed membership that all of them lack proves a rollback. Operator files, nodes and
peers carry a stamp of their newest membership. A client that is ahead is refused. A peer that is ahead stops the controller,
which then restarts with that peer's whole state, or exits if it has saved a request since its start. The file `origin` holds
its own creation time, and a copied directory waits.

**Test.** `crates/ceview/tests/controllers/old_disks.rs`. Each test failed before its fix, and the last one is expected to
fail.

**Cost.** Added fields in `Hello`, `ClusterInfo`, the greeting and the probe, one peer request, and a comment in the operator
file. A cluster of one or two voters that is moved by copying waits until `origin` is deleted.

**Limits and rejected ideas.** The first plan kept the log if the proof came before Raft started, and always exited
otherwise. But an earlier process can have forked that log, and a fork of ticks alone needs no operator. Tokens keep their
format, because agents of 0.3.0 refuse any other; their list of controllers is the stamp. What stays impossible: an image of
the whole disk that no later controller reaches has the inputs of a real single controller, so it confirms requests to a
client that knows no later membership. For a fork that such a client grows with `join`, see `grown-fork-mixes-histories.md`.
`fork-displaces-current-controllers.md` has the faults of the first version.
