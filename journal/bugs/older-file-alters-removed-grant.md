# Older contents restored a removed grant in an altered form

**Found by** a model tester. It was an expected failure.

**Symptom.** Ada removed a grant. Bo read the policy into a file, replaced the contents with an older copy, added a port to that grant, and applied it without a message.

**Cause.** Before an unstated base, flows were compared only for a change of which the file undid an entry as it was written.

| option | result |
|---|---|
| Compare flows with every earlier removal | Rejected unbuilt. Once an allow-all rule has been narrowed, every new grant reopens a flow of it |
| **Compare with the removals that the file may precede** | Chosen |

A file follows an edit if it has an entry that the edit added and that no retained edit has removed. An entry that was removed and added again proves nothing.

**Cost.** Until the policy gains a lasting entry, a deliberate reopening of another operator's removal needs `--if-match`. So does any new grant after more removals without one than 16 MiB of
text can compare.

**Test.** `older_contents_restore_no_removed_grant_in_an_altered_form`.
