# Importing an export stopped ephemeral enrollments

**Found by** a model tester, before the feature was released.

**Symptom.** After `inventory import` of an export that had an ephemeral node, that tag's ephemeral token enrolled no node.

**Cause.** The row outlived its node, and became a reservation. An ephemeral token cannot claim one, and a token whose tags match imported rows enrolls no other name.

**Fix.** `inventory export` omits ephemeral nodes. The node list has `is_ephemeral` for that.

**Test.** `importing_an_export_does_not_stop_ephemeral_enrollments`.
