# The policy of a lost renumber selected other nodes

**Found by** a model tester, who followed the runbook's restore. Release 0.3.0 has it too.

**Symptom.** The restore lost a renumber. `policy apply FILE --inventory CSV` with the last files succeeded. An address rule then
selected nobody, or a node that neither history allowed.

**Cause.** The inventory's addresses contradicted those of the nodes, and were ignored.

**Fix.** The apply needs `--force` if a literal of the policy selects only one of the two addresses. An address that a renumber of
this history replaced is exempt, so an old inventory still works with a current policy. The runbook repeats renumbers first.

**Rejected.** Refusing every difference would break a pipeline that keeps its inventory only for the tags.

**Test.** `a_policy_is_refused_if_it_selects_by_addresses_that_only_its_inventory_has`, which failed without the fix.

**Cost.** One lookup for each row. A policy without an inventory carries no evidence, and is enforced as written.

## With `--force`

A model tester followed the runbook, which gives `--force` for the digests of a lost history's export. That also turned this check into a warning, and a rule went
to the wrong node. `--force` no longer overrides it: the operator corrects or omits the addresses. The same test covers that.

If that export had a node that the restore lost, `policy apply` and `inventory import` each refused it and named the other. The first refusal and the runbook now say
to delete that row.
