# Periodic messages held a stop for hours

**Found by** a model tester, in the review of [the fix for slow uploads](stop-cuts-slow-local-upload.md).

**Symptom.** A `--forward` client on another machine sent 1,200 bytes each second. After SIGTERM neither its agent nor the server's exited, and their listeners were closed.
The limit of 8 MiB would have ended that after 2 h. Messages of 600 bytes held the stop for 6 s.

**Cause.** The kernel takes the longest segment for the writer's full one, and the agent accepted any length from three quarters of its own. So each message looked like a backlog.

**Fix.** Segments that are shorter than the agent's own count as a backlog for 2 min in all. Requiring equal lengths lost, because a path with a smaller MTU toward the agent has such segments.
A limit of 20 s lost too: 220 kB on such a link of 60 kbit/s took 33 s.

**Cost.** A finished upload that needs over 2 min on such a path is cut, which is logged.

**What remains.** Messages of exactly the full length still hold the stop for 8 MiB.

**Test.** `large_messages_of_one_length_hold_a_stop_for_a_limited_time`.
