# The browser test's proxy served no node

**Found by** a full run of the checks, once, beside other work. Three further runs passed.

**Symptom.** No node moved to a new proxy in 60 s, where that takes about 5 s.

**Cause, not confirmed.** The test discards its agents' logs. A proxy listens on the TCP port with the number of its UDP port, which the kernel
chooses from the ephemeral range. On 127.0.0.1, an outgoing connection of any process can have that TCP port, also in TIME-WAIT.

**Fix.** That agent listens on 127.0.0.2. The test's limits and assertions are the same.

**Cost.** None.
