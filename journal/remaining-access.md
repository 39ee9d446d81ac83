# Naming the access that outlasts a change

## Problem

In 0.2.0 each rule change kept and named only the flows that it had removed itself. A revocation, or a deny-all after an earlier
removal, reported success while traffic passed. The lists also repeated one isolated site in every open change, and each overdue
change copied its list once a second.

## Storing silent pairs

| option | objection |
|---|---|
| The first and last removal of each pair | An end can acknowledge one removal and not the next. The changes between them would stay open, and their deadlines cut it off |
| Keep each change's rules, and search on demand | A rule set and a search for each open change |
| Group the pairs that lost the same services in the same generations | Chosen. It is exact, and a site is usually one group |

A new removal splits the groups that it touches. While one pair of a group is silent, an entry reads only that pair. The deadline
pass builds one index with a bitmap of ends for each group, and each overdue change only combines bitmaps. If every pair has its own
history, the size is that of the old lists.

One controller and an isolated site of 800 nodes with 18,624 peerings, one run each on a busy machine:

| | 0.2.0 | now |
|---|---|---|
| state added by 200 open changes | 41 MB | 0.9 MB |
| cores with 600 overdue changes; before their deadlines | 0.82; 0.03 | 0.035; 0.032 |

A change lists an earlier removal only if the current rules still deny it. Otherwise a rollback would warn of the traffic that it
restores. A complete change can list flows too: a revocation of the last peer of a revoked node has nothing to wait for, and only the
first revocation stays open.

## Old keys

A rotation completes without the nodes that it cut off, and without an offline peer's acknowledgement of the retire step.

| option | objection |
|---|---|
| Stay open until no old key works | One dead machine would keep it open for ever, because a cut-off node can always resync |
| Refuse a resync with the old identity | Every truck that missed a deadline would need a replacement token |
| Store the names at completion | They go stale when a node returns |
| Keep the rotation's nodes, and each node's generation that last dropped a key | Chosen. The list is computed when it is read |

The first pass that forgot the finished nodes read every peering: 22 ms at 40,000 nodes and 136 ms at 400,000, against 6 and 43 ms
for an idle pass. It now covers 8,192 node IDs a second, and no longer stands out from an idle pass (49 against 63 ms, on a busier machine).

## Checks

In every state the oracle requires that a denied flow which both ends pass is listed by the newest rule change, that a peer which
accepts a revoked node is listed by the revocation, and that a complete rotation names each key from before it that a peer or the
controllers accept. Removing the gate for earlier instances now breaks the first of these before it breaks P2.
