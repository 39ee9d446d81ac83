# Run records: a restart that needs only a majority

## The problem

With one of three voters down, a restart of another stopped all saving. [R20](controller-restart.md) needs an answer from every voter, or a
commit without the restarted one. That was accepted as the price of P1: the restarted voter may have forgotten an entry that only it and the
absent voter hold.

## Options

| option | result |
|---|---|
| trust a disk in the same boot and mount, as `formation` does | Files that are copied back, and `zfs rollback`, pass it. R20 stops both today, so P1 would be weaker. Not built |
| a record of each write in the machine's memory | Passes an old disk if the controller has run on another machine since, and has come back to this one. Not built alone |
| a mark of a clean stop on the disk | An image of a stopped controller has the mark. Not built alone |
| the voter promises its peer to answer nobody else while the third is down | The two could not fail over to a third that was only cut off. Not built |
| **either record, and sponsors that confirm that no later process has run** | Chosen |

A record answers one question: does the disk have every promise of *that* process? The sponsors answer the other: was that the last process?
They keep the IDs of a peer's processes in memory, from the hellos. A sponsor that has restarted knows nothing, and confirms nothing.

Each later process shows itself to a sponsor:

- Probes of every voter reach it.
- A fence commits on a majority without the restarted voter, which includes a sponsor. The sponsor need not have been dialed, so it reports the last
  fence in its log. A leader now checks its majority before it appends a fence, or the restarted voter's own request would spoil its proof.
- The new rule needs the sponsors of the same record. That is why the record names them: with a free choice, one start asks B, and the next, from an image, asks C.

The proof is used only after a probe of some voter has failed. A voter that uses it does not continue as the leader of its old term, because the
absent voter can hold entries that it had replicated and not stored.

## The model check

The model of R20 got the record, the sponsors' memory, and restarts that find any earlier record with any old disk. It calls `raft::run_record`.
Its membership is fixed. The rule refuses a joint membership, and a sponsor with another one, which a unit test covers.

| voters | elections | extra entries | restarts | records | states | result |
|---|---|---|---|---|---|---|
| 3 | 2 | 0 | 2 | 1 | 970,399 | safe |
| 3 | 2 | 0 | 2 | 2 | 3,557,816 | safe (ignored test) |
| 3 | 2 | 0 | 3 | 1 | 6,823,278 | safe (ignored test) |
| 3 | 2 | 2 | 2 | 1 | 85,636,604 | safe (ignored test) |
| 5 | 2 | 0 | 2 | 1 | unknown | no violation in 30 minutes, after which it was ended (ignored test) |

| weakened rule | states until the violation | violation |
|---|---|---|
| the disk may be behind the record | 102,301 | ballot won twice |
| a sponsor ignores a later process | 538,496 | entry lost |
| any voter may be the sponsor | 748,053 | entry lost |
| a sponsor that has restarted confirms | 3,655,445 | entry lost (ignored test) |
| a sponsor ignores a later fence | 44,118,303 | entry lost (ignored test) |

## What a model reviewer found

| find | fix | test |
|---|---|---|
| A process that was stopped within the 2 s of its recovery had greeted the sponsor, and left no record. The next one waited | It stores its ID in `idle-runs`, after which it cannot start Raft. No rollback makes that false | `a_voter_that_is_stopped_during_its_recovery_still_needs_only_a_majority` |
| With syncs of 0.5 s or more, a stop left no record, and did not say so. It first waited for Raft and for the log's last transaction | The record is final once no later write is acknowledged, so it is written first. A failure is logged | `the_file_follows_the_record_until_its_end` |

## A rollback under a single controller

The record in memory also shows a disk that is *behind* it. A controller with one or two voters then waits, like a copy.

## Cost

- One write to a tmpfs for each write of the log, and one file at a clean stop. A stop waits up to 10 s for the two syncs of that file.
- One more round trip for a fence.
- The memory is `RUNTIME_DIRECTORY`, which systemd sets. `/dev/shm` would need no setting, but any user can write there, and nothing deletes a file in it.

## What remains

- After a power loss there is no record. The disk and the peer's answers are then the same as after the start of an image that was taken while the
  controller ran, and from which it went on to commit with the absent voter. `an_old_disk_waits_for_the_other_holder_of_a_saved_change` must wait with those inputs.
- A process that crashes during its recovery is a later one to the sponsors.
- If both running voters restart at once, neither is a sponsor.
- A voter that stops while all are up has one sponsor of two. If that one fails before it returns, it waits.
- A snapshot of a running machine with its memory has an outdated record. It also has the running process, which nothing stops either.
