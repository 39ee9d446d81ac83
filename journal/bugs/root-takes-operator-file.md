# A command as root took the operator's file away

**Found by.** A model tester, on real processes.

**Symptom.** After `join` or `rotate-ca` as root, its owner could not read it.

**Cause.** The replacement belonged to root.

**Fix.** It keeps the owner of the replaced file.

**Test.** `root_takes_no_file_from_the_service_or_the_operator`.

**Cost.** None.
