# Damage to the last record of the log dropped a saved change

**Found by.** A model developer, by reading the code, while fixing `corruption-rolls-back-log.md`.

**Symptom.** After a crash and one flipped bit in the last record of `log.tail`, the log opened without that write.

**Cause.** A bad checksum in the last record counted as a torn write, which nobody had acknowledged.

**Fix.** Each record has a copy in the other half of the file, under the same fsync, and either copy is enough. After the fsync,
the start of the next record is written at once. Damage to both copies is then an error.

**Test.** `damage_to_one_copy_is_repaired_and_damage_to_both_is_an_error`. It replaces a test that asserted the loss.

**Cost.** A commit writes two pages instead of one, and a transaction follows each 128 KiB instead of 256 KiB. The file keeps its
size, and the copies have another key, so 0.3.0 ignores them.

**Limits and rejected ideas.** A commit mark with its own fsync would double the latency of every write. The mark here reaches the
disk with the next record. A power loss before that, together with damage to both copies, still looks like a torn write.
