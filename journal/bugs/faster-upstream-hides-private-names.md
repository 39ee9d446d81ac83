# A faster nameserver hid the private names of the first

**Found by** a model tester.

**Symptom.** With the agent before a private resolver and a faster public one in `/etc/resolv.conf`, each private name was `NXDOMAIN`.

**Cause.** The agent asked all upstream servers at once, and took the first answer. glibc asks them in order.

**Fix.** The agent adds the next server only after a failure or 1 s of silence, or sooner if there are over three.

**Cost.** A silent first server delays each forwarded query by 1 s. One that takes over 1 s can still lose to the next.

**Test.** `a_later_server_answers_only_after_a_failure_or_a_second_of_silence`.
