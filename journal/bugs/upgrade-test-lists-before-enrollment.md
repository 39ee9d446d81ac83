# An upgrade test listed a node before its enrollment

**Found by** a run of the test suite on a busy machine.

**Symptom.** `a_filter_that_the_controllers_lack_is_refused` did not find `scanner` in `node list`.

**Cause.** The test started its agents, and did not wait for them to enroll.

**Fix.** It waits for the same output. The product is unchanged.
