# A distant controller blocked the upgrade of the state

**Found by** a model tester. With a round trip of 760 ms and `election_timeout = "8s"`, the cluster was healthy, but stayed at state version 4.

**Cause.** The request for a controller's format version had a fixed timeout of 700 ms. That for its status follows the election timeout.

**Fix.** Both use the same timeout. It has no cost.

**Test.** `the_state_is_upgraded_although_a_controller_is_distant`.
