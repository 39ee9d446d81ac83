# `doctor` ignored `--timeout`

A model tester found that `doctor` ignored `--timeout` on a hung agent. The client of the agent's socket had a fixed timeout of 60
s, also for `status`. Both commands now apply the option to connecting, writing and reading, and the error names the timeout.

Test: `doctor_and_status_time_out_on_a_hung_agent`. Cost: the checks can take 20 s on a faulty network, and a shorter `--timeout`
now ends them.
