# A fork discarded a confirmed write without exiting

**Found by** a model tester, on real processes.

**Symptom.** An image of a sole voter confirmed an import. When the grown cluster reached it, it rejoined, and the import remained only in
`discarded.backup`. That took an operator named `controller`, or a restart after the import.

**Cause.** Internal requests were recognized by that name, and only the entries of the running process are searched. A compacted log had
hidden both, until [a fix](compacted-fork-exits-without-request.md) stopped counting compacted entries as requests.

**Fix.** That fix is reverted, and internal requests are recognized by their action. The token's hash would not do: audit entries and
requests before state version 5 have none.

**Tests.** `a_fork_exits_for_a_request_of_an_operator_named_controller` and `a_fork_with_a_compacted_request_exits_also_after_a_restart`.

## Second fix

A fork that had restarted since the request still discarded it. Searching the whole log would also find the requests from before the
image was taken, and a search from the last shared entry fails after a compaction.

**Fix.** The snapshot has the index of the last request. The controller exits unless the peer's history shares its log through that index.
It stores the peer's state before it exits, so deleting `forked` installs that, and the fork never runs again. Before, the deletion
worked only because a new process forgot the request, and an isolated one answered again. `discarded.backup` now also has the entries after
the stored commit index, which is only a lower bound.

A controller that gets no peer's state, as from release 0.3.0, no longer exits without comparing. It waits, and marks its file `origin`,
so that a restart waits too.

**Failed attempt.** With the index alone, an old disk of 0.3.0 exited without a request, because the peers' histories start later. The last
audit entry, and the enrollments after it, are the second proof.

**Tests.** `a_fork_exits_for_a_request_of_an_earlier_process`, `a_fork_that_has_exited_does_not_resume_while_it_is_isolated`, and with
the previous release `an_old_disk_of_the_previous_release_exits_only_if_it_has_saved_a_request` and
`an_old_disk_that_the_previous_release_has_reached_stays_stopped_after_a_restart`.

**Cost.** One added field in the snapshot. A disk that neither proof covers exits although it may have saved nothing: one that is
about 500 elections and 100,000 audit entries old, or one of 0.3.0 that has upgraded its state while it was isolated.
