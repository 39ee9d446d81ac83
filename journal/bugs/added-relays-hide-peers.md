# Added relays hid idle peers from a site without controllers

**Found by** a model tester.

**Symptom.** A site lost its controllers, the operator added four relays, and some servers restarted. The site's later dials to up to four of five servers failed, although every relay that it knew was up.

**Cause.** A node takes its home and its standby from the newest list. The site searched its old list. The old relays asked the server for a keepalive, but it answered only at its home and its standby.

**Fix.** If such requests continue for 1 s, the node sends a keepalive to each of its candidates. The relay that the peer asked then tells the peer. In virtual time, 120 ms from the old relays, the first contact takes 2.2 s, where it failed for all 20 s.

Keeping the standby on the oldest relay would need no request, but puts the whole fleet's keepalives on that one. Answering the first request everywhere is faster, but multiplies the work of every short outage.

**Cost.** Up to six queries and keepalives in 10 s, or six TLS connections for 2 min, for a node behind NAT that its peers fail to reach.

**What remains.** The site finds no node whose eight candidates are all new.

**Test.** `a_node_without_controllers_finds_a_peer_at_relays_that_were_added_since`. Its case without UDP fails without the fix.
