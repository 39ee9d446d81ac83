# Added relays hid idle peers from a site without controllers

**Found by** a model tester.

**Symptom.** A site lost its controllers, the operator added four relays, and some servers restarted. The site's later dials to up to four of five servers failed, although every relay that it knew was up.

**Cause.** A node takes its home and its standby from the newest list. The site searched its old list. The old relays asked the server for a keepalive, but it answered only at its home and its standby.

**Fix.** If such requests continue for 1 s, the node sends a keepalive to each of its candidates. The relay that the peer asked then tells the peer. In virtual time, 120 ms from the old relays, the first contact takes 2.2 s, where it failed for all 20 s.

Keeping the standby on the oldest relay would need no request, but puts the whole fleet's keepalives on that one. Answering the first request everywhere is faster, but multiplies the work of every short outage.

**Cost.** Up to six queries and keepalives in 10 s, or six TLS connections for 2 min, for a node that its peers fail to reach.

The first version covered only nodes behind NAT. A second model tester showed the same failure behind a firewall without NAT.

**What remains.** The site finds no node whose eight candidates are all new, and none while the controllers are down, because the request travels through one. A node would have to keep its standby on an older
relay for a lease, and the description of the cluster has no time of addition.

**Test.** `a_node_without_controllers_finds_a_peer_at_relays_that_were_added_since`.
