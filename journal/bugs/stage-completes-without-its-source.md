# A staged change was complete while a live source lacked its flow

**Found by** a model tester, on unreleased code.

**Symptom.** A source had just lost its controllers. `change advance --all --wait complete` succeeded after 2.5 s, and the added port was closed.

**Cause.** Sources get an added rule in the first step. The wait for silent nodes read only those that lacked the last step.

**Fix.** It also reads the nodes that lack an earlier step or change, as `enforced` does.

**Test.** `a_stage_is_not_complete_while_a_silent_live_node_lacks_the_addition_of_an_earlier_step`.
