# An agent exited if its disk failed to create `agent.sock`

**Found by** a model tester, as a lead: on a disk that returned `EIO`, the agent exited with `cannot bind`.

**Cause.** Only the errors of a full or read-only disk let it start without that socket.

**Fix.** `EIO` does too. `ceview status` then does not reach the agent.

**Test.** `an_agent_starts_although_its_disk_fails_to_create_the_socket_file` (root), which failed without the fix.
