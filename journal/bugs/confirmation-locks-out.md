# A confirmation locked the operator out of an offline node

**Found by** a model tester, on unreleased code.

**Symptom.** After `--revert-after`, the removed port of a reachable node without a controller still worked. `ssh ... && ceview change confirm` therefore confirmed, which closed it for good.

**Cause.** Sources pass both versions until the confirmation, so only the destination enforces a removal.

**Fix.** The confirmation is refused while such a destination is offline and lacks the change. The timer then undoes the change, unless the operator gives `--force`.

The first version read the removed rules as written, and a model tester had a widened rule refused. It now compares each peer's verdicts.

Giving the sources only the new version was not built. It needs a second kind of stage, because `change revert` of one destination would have to reach every source.

**Cost.** A fleet that always has an offline destination of a removed rule needs `--force`. A destination that has just lost its controller counts as live for up to 10 s, during which the
change is not `enforced`.

**Test.** `a_confirmation_is_refused_while_an_offline_destination_accepts_a_removed_flow`.
