# An unrelated move freed an address that an offline node still used

**Found by** a model tester.

**Symptom.** An import got a retired address on which an offline `--tun` node had a connection.

**Cause.** For an interface that had not reported, only the addresses of the latest plan counted as held.

**Fix.** From state version 5 the state has the generation of each retained retirement. Every plan that a report predates
counts, and no plan is forgotten while one of its addresses is held. The addresses are also traced from before an open
renumber, which used to hide them.

**Tests.** `an_unreported_address_stays_held_through_any_number_of_later_moves` in `ceview-rollout`.

**Cost.** One added state field.
