# A connected node with a full disk was cut off by a rotation

**Found by** a model tester.

**Symptom.** Another program had filled the disk. A rotation's deadline cut the node off, and after a renumber its programs could not reach the new range.

**Cause.** A node offers no key, and opens no range, that it has not stored. Nothing kept space for that.

**Fix.** The store allocates `nodes.reserve`. While the disk has less free space than that file, or after a failed write, it empties the file for each use of the database, and takes
back what is left. The database's log is bounded, so ordinary changes do not use the reserve up.

Retrying a failed commit lost, because a commit that reports an error can have taken effect. Preallocating the database lost too, because redb sets the file's length itself.

**Cost.** Twice the database's size, from 2 to 64 MiB, and three system calls for each commit.

**What remains.** A disk that is full at the first start of this release, or that has no `fallocate`, gets no reserve. A program that writes without a pause can take the space during a commit.

A model tester showed that the reserve fails if root fills an ext4 disk and the agent runs as another user. Freed blocks then only refill root's 5%, so the first write empties the reserve
and fails. A fix has to keep the blocks in the database's own file.

**Test.** `agent_rotates_its_keys_on_a_disk_that_another_program_keeps_full`.
