# `status --wait` returned before a move or a join had finished

**Found by.** A model tester, on real processes.

**Symptom.** A token that was created next had the old address. With a slow disk, a new controller was missing or not a
voter.

**Cause.** No controller reported that its addresses were unsaved, and the one that answered judged by its own membership,
which can lag.

**Fix.** A moved controller reports that. The answering controller first applies what any other has applied, and requires
every voting member to be a voter.

**Test.** `the_cluster_is_healthy_only_once_a_moved_controller_has_saved_its_addresses`.

**Cost.** A lagging controller answers up to 400 ms later.
