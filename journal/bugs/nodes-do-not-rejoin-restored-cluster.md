# Nodes did not rejoin a restored cluster

**Found by** a model tester.

**Symptom.** It happened after 17 rotations, in an agent that also ran a node which the backup lacked, and after an earlier
restore whose clock was ahead.

**Cause.** The key chain kept 16 links. The exit of one node ended its agent. An epoch is the wall-clock time of its
restore, and a node refuses a lower one.

**Fix.** A node keeps its whole chain, and a restored controller asks for it in pages, each of which it verifies. An agent
goes on without a lost node while it has others. For the clock case, see below. Two restores of one backup know nothing of each
other, so only their clocks order them. A cluster that raised its epoch at the word of a node would also do so when it is
the replaced one, and would take the nodes back to a lost history.

**Failed attempt at the clock case.** A node's `Hello` said for how long it had been in its epoch, and the controller stored its restore's
boot-clock time. If the node's time was the longer one, its epoch was from an earlier restore, and the controller started one above it.
That passed the bug's test. A model tester then made a replaced restore take the nodes back, which lost an enforced deny-all: with three
restores, and with two whose boot clock had lagged. A late raise also queued rule changes for a day. It was reverted. Only an operator
knows which restore is current, so a fix has to start from a command.

**Fix of the clock case.** Only the command `restore` chooses an epoch, so no running cluster can take nodes back. It records the epoch
in `FILE.epoch`, which stays when the operator's file is moved away, and exceeds the one that it finds there. For a restore on another
machine, `--after-epoch` gives it. The restore takes the next epoch, from which [its event numbers and change IDs derive](restore-reuses-event-numbers.md).
The test is `a_node_follows_each_restore_although_the_clock_is_behind_the_epoch_of_the_first`. Two events carry the new epoch's time.

At first the epoch included the source's age too. A model tester showed that a day-old backup then turned 20 s of clock error into a day in which
nodes refused restores on other machines, and that a newer source got a lower epoch. The test is
`the_epoch_of_a_restore_does_not_depend_on_the_age_of_its_source`.

Two cases have no fix. In both, nodes refuse the later restore, which lists them as offline. Repeating it with the latest epoch ends that.

- **No file and no option.** Let machine A restore at its clock's 12:00, and B at its clock's 11:00. Both commands have the same inputs whichever
  ran first, so the two clusters are the same in both orders. A node that meets A and then B must follow B in one order, and must refuse it in
  the other, where B is the replaced cluster. B logs the epoch of the first node that it refuses.
- **The same future epoch `E` twice**: `two_restores_after_the_same_future_epoch_are_ordered`. The command knows `E` and its clock `t`. To order
  any two, its result must exceed `E` and rise with each second of `t`, so at `t` = `E` it is ahead by the largest clock error that it supports.
  Nodes then refuse every plain restore for that long, which is the failed attempt above. A finer unit would put every epoch above those of
  0.3.0, whose restore is the way to downgrade.

A model tester showed that the revert had also removed an independent fix. The version of a lost history's list of controllers comes
from its clock, so a node that resynced could keep that list. A node from an earlier epoch now always gets the current one:
`a_node_from_a_lost_history_gets_the_controllers_although_its_version_is_higher`.

**Tests.** `node_rejoins_with_a_key_chain_of_several_pages` and
`nodes_resync_beside_one_of_the_same_agent_that_the_backup_lacks` with real processes.
`node_rejoins_a_second_restore_whose_clock_is_behind_the_first` is expected to fail.

**Cost.** 97 bytes of `nodes.redb` for each rotation, and two new messages.
