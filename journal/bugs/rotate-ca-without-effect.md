# `rotate-ca` succeeded without rotating

A model tester found it on release 0.3.0. The first controller of the operator's file had a full disk, and had missed a rotation.

**Cause.** The command took the name to replace from the status, which needs no majority. A request for a replaced authority counts as a retry.

**Fix.** It reads `GET /v1/authority`, which is linearizable. Making the status linearizable would not have been enough: that names the
authority of the installed certificates, which follows the saved one.

**Test.** `a_controller_without_a_majority_answers_no_long_poll_and_names_no_authority`.
