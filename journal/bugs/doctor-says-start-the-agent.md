# `doctor` said "start the agent" to an agent that was running

**Found by** a model tester.

**Symptom.** An agent with `--nodes` ran on after a restore had lost one of them. The help of `doctor` was to start the agent.

**Cause.** The command added that help to every error, also to those that the agent had sent.

**Fix.** A node that has ended is a failed check with its own remedy, so `--json` has it too. Only a failed connection gets that help, which
also points to the log of an agent that exits.

**Test.** `nodes_resync_beside_one_of_the_same_agent_that_the_backup_lacks`, whose new assertion failed without the fix.

**Cost.** None.
