# A crash replayed an obsolete record of the log's tail

**Found by.** A model tester, on real processes. The fix in `damaged-last-log-record.md` caused it.

**Symptom.** After SIGKILL, at about one moment in 300, `controller run` and `controller restore` failed with "the log has a gap".
The replayed record could also have been a truncation or an earlier vote.

**Cause.** After each fsync, the current key is written at the start of the next record. If a record of an earlier key started at
that offset, it became valid, because its checksum covers only its body. A write that was torn after the key did the same, also
in 0.3.0.

**Fix.** Each record and its copy are followed by 20 zero bytes, under the same fsync. They erase the header at the next offset
before any key is written there. The first record's header lies within one sector.

**Test.** `neither_the_mark_nor_a_torn_write_revives_a_record_of_an_earlier_key`.

**Cost.** 40 more bytes in each write.

**Rejected ideas.** With a checksum that covers the key, 0.3.0 would drop the whole tail after a crash and a downgrade. A mark with
an invalid size can itself be torn after the key.
