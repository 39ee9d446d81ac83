# A refused start on a hub cut its spokes off from each other

**Found by** a model tester.

**Symptom.** The hub of an old mesh was restarted with a missing or misspelled `--legacy-interface`. The agent exited, and the hub no longer forwarded between its spokes.

**Cause.** Reading the machine's state also restores the routing rules. That deleted the rule for the old interface before the checks that refuse the start.

**Fix.** Such a rule is deleted only once a start has passed those checks.

**Test.** `a_refused_start_of_the_hub_keeps_its_forwarding` failed before the fix.
