# An ephemeral agent that returned after a day could not enroll

**Found by** a model tester, on unreleased code.

**Symptom.** The agent exited with `no identity key of this node is enrolled` at every start, although it had a valid token.

**Cause.** Only the controllers knew that the node was ephemeral, and they delete a removed node a day after its lease.

**Fix.** `Welcome` says that the node is ephemeral, and the agent stores that. Without a lease, it then takes an unknown key for its removal, and erases the node. A revocation clears
the mark, so a revoked container does not enroll again by itself.

Keeping the keys of removed nodes would grow the state with every container. Sending the token with each `Hello` would let a revoked container back in once it is deleted.

**Cost.** One added field in `Welcome`, and one in the stored header.

**Not a bug.** A replacement stays `enforced` while an offline peer accepts the old key. `complete` would be [the wrong answer](removal-trusts-a-clean-stop.md), and the change holds no queue.

**Tests.** `a_data_directory_whose_keys_the_controllers_have_forgotten_enrolls_again`, `a_revoked_node_forgets_that_it_is_ephemeral`.
