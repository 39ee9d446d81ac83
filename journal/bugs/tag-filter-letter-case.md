# `node list --tag Node` found nothing for `tag:node`

**Found by** a model tester, on release 0.3.0.

**Cause.** Policies and inventories ignore letter case, and the filter compared the tag as it was typed.

**Fix.** The filter converts it to lowercase, at no cost.

**Test.** `tag_filter_ignores_letter_case_as_a_policy_does`.
