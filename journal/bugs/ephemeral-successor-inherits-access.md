# An ephemeral token inherited the access of an offline node

**Found by** a model tester.

**Symptom.** Another holder of a reusable ephemeral token enrolled under the name of an offline node, and got the access of a rule with that node's address, or with the site that an operator had given it.

**Cause.** The enrollment ran the code of a replacement token, which copies the address and the identity, behind a list of refusals that lacked those two cases.

**Fix.** The earlier node is removed, and the new one is built from the token alone, with a new address. Only the name carries over, and a name in a rule is still refused.

**Cost.** Each such restart takes an address and quarantines one, as other ephemeral nodes do.

**Test.** `a_successor_inherits_neither_the_address_nor_the_site`.
