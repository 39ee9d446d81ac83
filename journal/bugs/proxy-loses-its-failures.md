# A node kept returning to a proxy that closed every session

**Found by** the simulation, in which a metered node dialed 24 times in 10 minutes, after another change had shifted its schedule.

**Cause.** One proxy can be offered as local and as remote, depending on the node's route. The node kept the failures of the two offers apart, dialed the one and blamed the other.

**Fix.** Failures belong to the proxy's ID and address.

**Test.** `a_proxy_stays_avoided_when_it_is_offered_again_with_another_locality`.
