# A queued stage waits for an instance that it does not name

**Found by** seed 92001426 of the simulation with `--stages`, the only failure in 3,000 on af3382ec. It fails on bb19c530 too. **Open.**

**Symptom.** A staged change stayed queued for the remaining 60 s of the run, with the hold `ReopenedFlows`. Its progress waited for the acknowledgement of a node that was live and current.

**Likely cause,** from the trace and the code. A copy had replaced that node, and the earlier instance had a lease and lacked a removal. The wait is then right. But `add_reopened_flows` lists
the node itself instead of `NAME~earlier`, so nothing tells the operator to confirm that instance down. That remedy was not tried on this seed.

**Test.** `a_queued_stage_names_the_replaced_instance_that_holds_it` is expected to fail.
