# `lab down` returned before a process had ended

**Found by.** A model, in a run of the tests.

**Symptom.** `down_stops_every_process_including_a_restarted_controller` failed once on a busy machine.

**Cause.** Read in the code: it waited for the argv to disappear, which happens early in an exit.

**Fix.** It also waits until the process is a zombie.

**Test.** That test. The race was not reproduced on purpose.

**Cost.** None.
