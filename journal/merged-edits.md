# Merging concurrent edits

## Problem

Each edit resubmitted the whole policy, and any other edit made it start again. 600 edits from 20 writers had 3,990 conflicts, and took up to 100 s.

## What is merged

| option | result |
|---|---|
| Move byte splices past each other | Rejected unbuilt. A shortest splice starts inside an entry, after the `{"src": ["` that all share. Two appends can interleave into a valid grant that nobody wrote |
| Merge lines, as git does | Two appends conflict, and a generated policy is one line |
| Operations such as "add this grant" | Loses comments and layout, and a file has to be turned into them anyway |
| Send splices, and merge entries | Chosen |

Nothing links a grant to its altered form. So two edits that both remove one entry conflict, even if neither seems to add a successor: one may have appended
it elsewhere, and the other meant to close that access.

The base is a change ID and a CRC-32. The ID alone is ambiguous, because a read after a renumber returns a rewritten text under the same ID.

`policy apply` does not merge by default. It promises that the saved text is the file, and pipelines rely on its refusal. `--merge` writes the result back,
because a file that kept its old base could never take back its own edit: the difference would be empty.

## Who merges

| option | result |
|---|---|
| Each replica, with retries | An attempt from a follower is exposed for 60 to 120 ms, and an edit arrives every 100 ms. Not measured |
| Let `apply` move commuting entries past each other | Needs the counts of repeated rules, the limits and the tests' dependencies in the replicated state. Not built |
| A lock that the leader grants | Held for two round trips, which allows about 10 edits a second. Not built |
| Forward the edit, and let the leader prepare one at a time | Chosen |

Safety does not depend on the forwarding. An entry names the revision on which it was merged and tested, and `apply` refuses any other. If the leader gives
no answer, the follower submits the edit itself under the same idempotency key, and commits a refusal before it reports one. At state version 5 nothing is forwarded.

## Measurements

`scenarios/concurrent-edits.toml`: 600 edits, 20 writers, 50,000 grants, 100 tests, 2,000 nodes and five controllers in three regions. The time runs from
before the writer downloads the policy until its edit is saved. No run had a conflict or a violation.

| build | median | p99 |
|---|---|---|
| first version, one run | 836 ms | 1,648 ms |
| with the two changes below | 176, 168, 184 ms | 314, 302, 369 ms |

The first version saved only 7 edits a second. The lab measured the two changes together, and with other work on the control plane that landed between:

- The merge scanned all three texts at each level of nesting. It now puts a marker in place of each long run of entries that they share, which took it from
  77 to 9 ms in `policy_edits`.
- The start of a queued change outdated the edit in preparation, although it keeps the saved text. At state version 6 it does not.

One edit holds the leader's lock for its merge and one commit, so the limit is about 20 edits a second between regions, and a burst of 20 takes about 1 s. Preparing an edit
on the expected result of the one before it would lift that, and needs an entry to name its predecessor.
