# Replacing a node ended its holds in a renumber

**Found by** a model tester.

**Symptom.** The old address of a server with a listener hold was retired after its replacement. The replacement of a staged
node was switched.

**Cause.** Holds are stored by node ID, and a replacement gets a new one. A node that was added during the drain was
switched unconditionally.

**Fix.** From state version 5 the replacement takes over the stage, the services and the override. A node that is held is
not switched when it is added.

**Tests.** `a_replacement_keeps_the_listener_hold`, `a_replacement_keeps_the_stage` in `ceview-rollout`.

**Cost.** A replacement that never starts the service needs `change advance --node`.
