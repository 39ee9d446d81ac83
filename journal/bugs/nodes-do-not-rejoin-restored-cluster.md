# Nodes did not rejoin a restored cluster

**Found by** a model tester.

**Symptom.** It happened after 17 rotations, in an agent that also ran a node which the backup lacked, and after an earlier
restore whose clock was ahead.

**Cause.** The key chain kept 16 links. The exit of one node ended its agent. An epoch is the wall-clock time of its
restore, and a node refuses a lower one.

**Fix.** A node keeps its whole chain, and a restored controller asks for it in pages, each of which it verifies. An agent
goes on without a lost node while it has others.

Two restores of one backup know nothing of each other. A cluster that raised its epoch at the word of any node would also do so when
it is the replaced one, and would take the nodes back to a lost history. Elapsed times order the two without a wall clock: a `Hello`
says for how long the process has been in its epoch, and the file `restored` gives the restore's age within one boot. If a member's
time is the longer one, its epoch is from an earlier restore, and the controller starts an epoch above it. One such node is enough
for all. A node from a lost history now always gets the description of the controllers, whose version also came from that clock.

**Tests.** `node_rejoins_with_a_key_chain_of_several_pages` and
`nodes_resync_beside_one_of_the_same_agent_that_the_backup_lacks` with real processes.
`a_running_node_follows_the_later_of_two_restores_although_its_clock_is_behind` and
`only_a_member_that_was_in_a_higher_epoch_before_a_restore_raises_its_epoch` cover the clock.

**Cost.** 97 bytes of `nodes.redb` for each rotation, and two new messages. One field in `Hello`, one action and one file.
A modified member can make a restored cluster raise its epoch once, which repeats the resync and suspects `nodes~lost` again. It
could also do that to a replaced restore that is still running in the same boot, against the restore's instruction to stop it.

**What remains.** Without a node of this release that has run since before the second restore, or after a reboot of the restored
machine, there is no evidence of the order. Restoring once more then works at once.
`restarted_node_rejoins_a_second_restore_whose_clock_is_behind_the_first` is expected to fail.
