# A client 300 ms away got no session after a takeover

A model tester found it on release 0.5.0. It still had none after 170 s.

**Cause.** The gateway repeats its initiation after 250 ms, and the first response ended the attempt. A stock client replaces an unused session at
each initiation, so the gateway used one that the client had already discarded. Each later attempt did the same.

**Fix.** An attempt ends only when the last initiation for that key is answered. An earlier response opens a session too, in case the later initiation was
lost, and raises the retry interval to twice the round trip that it shows. The gateway keeps ten initiations instead of two.

**Test.** `a_distant_client_gets_the_session_of_the_last_initiation`, with round trips of up to 1.5 s and a lost response. It failed before the fix.
