# `old-addresses` forgot a client of an old address

**Found by** a model tester, on real processes. Release 0.3.0 has the first two cases.

**Symptom.** The list became empty, and `approve-retire --max-ended 0` retired an address that a client dialed.

| after | cause | fix |
|---|---|---|
| a replacement | uses, and those of `range list`, are stored by node ID | from state version 5 they pass to the successor |
| a restore | an agent reported each use once | it repeats its latest use of each peer in a new epoch |
| a cut-off | only active nodes were listed | a cut-off node's uses are listed |

**Tests.** `a_client_of_an_old_address_stays_listed_after_its_cut_off_and_its_replacement` and
`a_use_of_an_old_address_is_reported_again_after_a_restore`.

**Cost.** An agent keeps one entry for each such peer.

**Still open.** That entry is not stored, and ends with a view in which the peer has not switched. So a restore loses a use if the
agent has restarted since, or if the source predates the switch or the peering. The client's next dial is listed again. A fix needs a new
record on the agent's disk, and a way to tell a repeated switch from that of another renumber. It was not tried. The expected failures
are `a_restore_keeps_an_old_address_use_*`.
