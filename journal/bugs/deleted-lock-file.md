# With `lock` deleted, two agents ran in one directory

**Found by.** A model tester, on real processes.

**Symptom.** The second acknowledged a removal for the first, which still carried the flow.

**Cause.** The lock was on a file that can be replaced, and redb's own lock was taken for a read-only disk.

**Fix.** The agent also locks the directory itself.

**Test.** `an_agent_excludes_a_second_one_after_its_lock_file_is_deleted`.

**Cost.** One descriptor.
