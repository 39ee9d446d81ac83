# A node that could not reach its home never fell back to TLS

**Found by** a model tester.

**Symptom.** A proxied gateway had no path to its proxy's controller. When it later lost UDP, all its traffic stopped.

**Cause.** Only the home relay was tried over TLS, and the working session kept that home.

**Fix.** While the home is silent, the standby is queried too, and may use TLS.

**Tests.** `a_node_that_cannot_reach_its_home_falls_back_to_tls_at_another_relay` in `ceview-tunnel`, which failed without the
fix.

**Cost.** A lost query to the home causes one to the standby.
