# Damage to the last record of the log dropped a saved change

**Found by.** A model developer, by reading the code, while fixing `corruption-rolls-back-log.md`.

**Symptom.** After a crash and one flipped bit in the last record of `log.tail`, the log opened without that write.

**Cause.** A bad checksum in the last record counted as a torn write, which nobody had acknowledged.

**Fix.** Each record has a copy in the other half of the file, under the same fsync, and either copy is enough. After the fsync,
the start of the next record is written at once. Damage to both copies is then an error.

**Test.** `damage_to_one_copy_is_repaired_and_damage_to_both_is_an_error`. It replaces a test that asserted the loss.

**Cost.** A commit writes two pages instead of one, and a transaction follows each 128 KiB instead of 256 KiB. The file keeps its
size, and the copies have another key, so 0.3.0 ignores them.

**Limits and rejected ideas.** The mark reaches the disk with the next record. If it is lost, by a power loss or by the same damage,
and both copies are damaged, the file equals one whose last write was torn. Such a log must open, or every power loss would need
an operator. A mark with its own fsync would double the latency of every write, and only add a third place whose loss gives the
same file. With several voters the recovery of R20 repairs this, as for any old disk; a sole voter loses that write.
The second fix, below, ends that.

**Failed attempt.** A last record whose header is present, and whose copies are both invalid, was an error. The expected failure then
passed, and `a_torn_write_of_both_copies_is_no_error` failed: an ordinary power loss kept the log from opening. It saved no data, because
both copies are gone. It did not detect every such loss either: damage that also zeroes the header leaves the file from before the write.

The binary of 0.3.0 writes a tail of 262,144 bytes, and this release reads one that it left after SIGKILL.
The mark caused `obsolete-tail-record-replayed.md`.

## The second fix

The mark shared a page with the first copy, so two damaged pages dropped up to 4 KiB of saved records without an error. It is now also in a file of its own, `log.mark`,
with the key and a checksum. It is written after each sync of the tail, so it is never ahead, and it outlasts a crash without a sync of its own. A sole voter syncs it
before it answers an operator or an enrollment, so for those it outlasts a power loss too. A log that ends before its mark does not open.

No design keeps a write whose every copy is destroyed. The operator now learns of it, and restores a backup or deletes the mark. A sole voter can still lose ticks and
reports without an error, if a power loss and damage to both copies come together. That is a disk which loses a synced write.

**Cost.** One buffered write for each record, and on a sole voter one more sync for each batch of requests.

**Test.** `the_loss_of_both_copies_and_of_the_start_of_the_next_record_is_an_error` replaces the expected failure, with the same damage and every longer one.
