# `--max-ended` and `policy usage` ignored unenrolled machines

- **Found by** a model tester. `--max-ended 0` accepted a change that ended a connection from an unenrolled machine, and a busy rule between two of them was called unused.
- **Cause.** The survey and the count covered only members, and took a node's record as whole from its enrollment on.
- **Fix.** During an adoption, an unenrolled machine is an end that reports nothing, and any related machine may be its peer. The record of an adopted machine is short until it covers the period.
- **Cost.** `--max-ended` refuses, as unverifiable, a change for pairs of which no end has run an agent for 24 h.
- **Test.** `impact_and_usage_include_the_machines_without_an_agent`.
