# A controller at a node's own site hid its NAT

**Found by** a model tester.

**Symptom.** A server behind NAT was unreachable while its controller was behind the same NAT.

**Cause.** The node asked only its home relay for its address, and then published no relay.

**Fix.** A node that its home sees without a NAT asks every other relay until each has answered. One translated address makes it
count as behind NAT.

**Tests.** `a_node_whose_home_is_behind_the_same_nat_is_reachable` in `ceview-tunnel`, which failed without the fix.

**Cost.** A directly reachable node pays 180 bytes for each further relay, after a start or a change of its address.
