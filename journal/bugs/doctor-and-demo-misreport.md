# `doctor` denied an offline node's traffic, and the demo printed late commits

**Found by** a model tester who followed the guides.

| symptom | cause | fix | test |
|---|---|---|---|
| `doctor` said that a forwarding node at an offline site cannot carry traffic | unreachable controllers always failed the check | with a lease and peers the check is inconclusive, and the status is 3. A warning would be as wrong for a node whose only link is down | `each_fault_is_named_by_its_own_check_with_a_remedy` |
| The demo printed a commit seconds after its answer | a restarted controller recorded the stages of the changes that it replayed | it records none for a change that was saved before its start | only the tester's black-box test |

A truck behind another NAT is offered the proxies of a site whose LAN shares its /16, and counted as bypassing them. The offer stays, because a site can have several public
addresses, but it no longer counts (`a_lan_behind_another_nat_counts_as_unreachable`). So the alert misses the nodes of such a site that leave through another address than their proxy.
