# A node with a new token ignored its own mesh's revocation

**Found by.** A model tester, on real processes. The second fix in `restore-before-retired-authority.md` caused it.

**Symptom.** While a node was off, the controllers moved, the authority was retired and the node was revoked. With a new token, it
started offline and kept forwarding, although a controller had told it of the revocation.

**Cause.** The token had no known address or anchor, so the node dropped every rejection from its controllers.

**Fix.** It obeys `Revoked` and `Duplicate`, which a controller of this release sends only for a key that it knows.

**Test.** `a_revoked_node_stops_although_its_new_token_has_no_known_controller_or_anchor`.

**Cost.** A restored controller of 0.3.0 may also answer an unknown key with `Revoked`. A token of such a mesh, given to a node of
another, then stops that node.
