# A connected node with a full disk was cut off by a rotation

**Found by** a model tester.

**Symptom.** Another program had filled the disk. A rotation's deadline cut the node off, and after a renumber its programs could not reach the new range.

**Cause.** A node offers no key, and opens no range, that it has not stored. Nothing kept space for that.

**Fix.** `nodes.redb` owns its holes and spare blocks after its end. A storage backend of our own allocates them after each change of the length and at each sync. While the disk is nearly full, it ignores
redb's truncations, which would release them. A copy that gets no spare blocks does not replace the file, and the retired key is overwritten instead.

The first fix was a file `nodes.reserve`, which was emptied for each use of the database. A model tester showed that it fails if root fills an ext4 disk and the agent runs as another user, as the packaged one
does: freed blocks then only refill root's 5%. Another tester showed that a logger which keeps writing takes them during each commit, until none is left. Retrying a failed commit lost too, because a commit that reports an error can have taken effect.

**Cost.** The database's size again, from 2 to 64 MiB, and one `fstat` for each sync.

**What remains.** A disk that is full at the first start of this release, or that has no `fallocate`, gets no spare blocks. A copy-on-write file system needs new blocks for every write.

**Test.** `agent_rotates_its_keys_on_a_disk_that_another_program_keeps_full` and `agent_rotates_its_keys_on_a_disk_whose_reserved_blocks_are_used`.
