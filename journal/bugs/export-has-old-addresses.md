# In a staged renumber, `policy check` passed a test that the cluster failed

**Found by** a model tester, on real processes. Release 0.3.0 has it too.

**Symptom.** A `deny` test passed with an exported inventory.

**Cause.** The policy has the new literals from the start of a renumber, and the export had the addresses in use.

**Fix.** An export has the address that the policy matches, from a node's new API field `target_address`.

**Test.** `an_export_in_a_staged_renumber_has_the_addresses_that_the_policy_matches`.

**Cost.** One API field.
