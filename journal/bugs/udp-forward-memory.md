# An overloaded UDP forward took 2 GB

**Found by** a model tester.

**Symptom.** 64 local clients that sent 65,000-byte datagrams aborted an agent with 1 GiB of memory.

**Cause.** Each client had a queue of 512 datagrams, and nothing limited the bytes.

**Fix.** All sessions of a process share 32 MiB, and none may hold more than is still free.

**Tests.** `stalled_sessions_queue_a_bounded_amount_and_leave_room_for_another`. It fails without the byte limit: the
sessions then queue 32,768 datagrams.

**Cost.** A burst of large datagrams is cut at about 16 MiB for one client.
