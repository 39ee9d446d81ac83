# The web page misreported queues, versions and nodes

**Found by** a model tester in a browser. The first five causes were in the API, so `change show`, `node show` and `policy history` shared them.

| symptom | cause | fix |
|---|---|---|
| A queue that a lease of 45 s held was said to end in 24 h | The time was the longest lease of any awaited node | An offline node is awaited until its last flow closes, which the lease of either end does |
| The offered `change abort` was refused | A later queued change built on that one | The newest change is then offered, because its abort is always accepted |
| A renumber with an offline node offered no `approve-retire` | The command came from a hold that starts only once every node has switched | It is offered whenever the approval would be accepted and no other hold of the renumber comes first |
| An aborted version had a wrong base, and was listed out of order | Its position in the history is that of its abort, before the changes that were still queued | Its base is its predecessor in the queue, and it is listed by when it was saved |
| A node that had never enrolled showed the key `AAAA...=` once revoked, or as a device | The placeholder was hidden only in the state `reserved` | It is always hidden |
| One change was both "Skipped" and "Aborted" | A version did not say that it was skipped | It has `skipped_by` |
| A diff kept its old base for 30 s | The cache's key lacked the queue | The key has each part's newest change and queue length |
| No warning of an earlier run, of the nodes that lack a complete change, of old keys during a rotation, or of a file without `Endpoint` | The page did not read those fields | It does |
| A revoked client's page was an error | It asked for the client's file | It does not |
| Paging moved the focus to another link | A refresh reuses elements by index | The focus follows the link's text |
| A search dropped the filters, and Back left the later text in the box | The box was never updated while it had the focus | The filters stay, and the box follows the location unless a search is pending |
| Long names, tags and messages pushed columns off the screen | They could not wrap | They wrap |

**Cost.** A page of versions sorts the whole history, and its cursors are longer.

**Tests.** `crates/ceview-controller/web/tests/reports.test.js`. Its test of the search replaces "a new search drops the filters".
