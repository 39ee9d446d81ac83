# `doctor` denied an offline node's traffic, and the demo printed late commits

**Found by** a model tester who followed the guides.

| symptom | cause | fix | test |
|---|---|---|---|
| `doctor` said that a forwarding node at an offline site cannot carry traffic | unreachable controllers always failed the check | with a lease and peers the check is inconclusive, and the status is 3. A warning would be as wrong for a node whose only link is down | `each_fault_is_named_by_its_own_check_with_a_remedy` |
| The demo printed a commit seconds after its answer | a restarted controller recorded the stages of the changes that it replayed | it records none for a change that was saved before its start | only the tester's black-box test |

**What remains.** A truck behind another NAT is offered the proxies of a site whose LAN shares its /16, and so counts as bypassing them.
