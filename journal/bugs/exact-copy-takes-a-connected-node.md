# An exact copy took the traffic of a connected node

**Found by** a model tester.

**Symptom.** A clone with the disk image and the hardware identifiers of a live node got its new connections, and the open ones stalled.

**Cause.** A copy and a reboot send the same `Hello`, so the newest process won.

**Fix.** From state version 7, a process that has just started with another lock causes a probe, a generation that changes nothing, to the connected one. A committed acknowledgement makes the
newcomer a duplicate. Until the response timeout it is told to dial again, which keeps a stored lease.

**Cost.** A machine that reboots before its old connection has timed out waits `step_timeout` and one more dial. An original that stalls for that long still loses the node.

**Test.** `an_exact_copy_is_refused_if_the_connected_process_answers_its_probe`, and the scenario `an_exact_copy_is_refused_until_its_original_is_offline`.
