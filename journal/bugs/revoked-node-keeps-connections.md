# A revoked node did not reset its applications' connections

**Found by** a model tester.

**Symptom.** The peers reset their ends, but the sockets on the revoked node were still open after 154 s.

**Cause.** The node only stopped forwarding, as it does without a lease, after which connections can resume.

**Fix.** A node that learns of its revocation ends every flow.

**Test.** `a_revoked_node_resets_its_own_connections`, which failed without the fix.

**Cost.** No packets on the network. The connections do not resume if a restore loses the revocation.
