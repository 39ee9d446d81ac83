# An exact copy of a machine acknowledged for the original

**Found by** a model tester.

**Symptom.** A removal was complete while the original and an offline peer still connected.

**Cause.** The instance ID derives from the inode and the hardware, which a cloned virtual machine keeps. Such a copy looks
like a reboot after a power loss.

**Fix.** The agent also names its lock: the boot, the device and the inode of the directory. Only the same lock proves that
the previous process has ended. From state version 5, another lock without a released lease leaves a suspected instance,
which delays `complete` of the removals that it could carry.

**Tests.** `removal_waits_for_a_leased_process_that_held_another_lock` in `ceview-rollout`, and
`lock_id_survives_only_a_restart_of_the_process` in `ceview-agent`. `removal_is_not_complete_while_the_original_of_a_copied_machine_carries_it`
runs real agents on an ext4 image and its copy, and shows that the original still connects. Without the lock's ID its removal was
complete after 3 ms. The tester's script shared one directory between both agents, which the directory's lock now refuses.

**Failed attempts.** The first version named the lock file. The promise check, which replaces the files of a stopped agent,
then waited for a process that the lock of the directory had ruled out.

**Cost.** For one lease after a power loss, the revocation of a peer of that node stays open, and so does a removal whose
other end is offline or suspected too. An agent of an earlier release names no lock, and a copy that includes the memory of
the machine has the same one.

**Still open.** A copy of an agent of 0.3.0 sends the same `Hello` as the original does when it reconnects. Suspecting every
reconnect would keep each removal between such nodes open for a lease.

An attempt used the first `Status` instead, since only a new process has no lease. The session withheld acknowledgements until then, and a process that did not forward
left a suspected instance. That held the removal, but failed `changes_that_were_open_at_a_crash_complete_after_the_upgrade`: after two agents of 0.3.0 were killed and
restarted, a removal between them stayed open for a day. It was undone. No rule can pass both tests, because such a copy sends exactly what a killed and restarted agent sends.
The expected failure is
`removal_waits_for_the_original_of_a_copy_without_a_lock`.
