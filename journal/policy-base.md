# The base of a policy file

## Problem

In 0.4.0, `policy get` recorded the version that it had read, and the next `policy apply` of any file claimed that version as its base. A
model tester's pipeline ran `policy get` to get past a refusal, applied its older file, and removed another team's rule without a message.
The same check refused a file that had been merged correctly in git, which is what taught the pipeline to read first.

Both errors have one cause: the base was a property of the operator, and it is a property of the file.

## Options

| option | result |
|---|---|
| `policy get` writes the version into a comment | Rejected unbuilt. Its output would no longer be the saved text, or JSON when the saved text is, and a file in git would get a new first line with each apply |
| Take the version that is closest to the file as its base | Rejected unbuilt. A file that removes the newest rule on purpose equals the version before it, so this is a guess |
| Always require `--if-match` | Rejected. It breaks every documented use with two operators, and a pipeline can fetch the ID just as blindly |
| Record a base for the file that standard output is redirected to, and compare contents since that base | Chosen |

Contents are compared as sets of elements: grants, tests, definitions, group members and comment lines. Compiled rules would miss a lost
test or comment, and a text diff would refuse every reformatted file. The submission is first reduced to what it adds and removes against
the saved text. A change is undone if it added something that the submission removes, or the reverse.

The first draft compared only the base with the saved text. That misses a rule which was added and removed, or queued and aborted, in
between: a file taken from a pipe at that time brings it back. So each version since the base is compared, up to 16 MiB of text.

## What a model tester found

| case | cause | fix |
|---|---|---|
| An older file removed a rule with an address after a renumber | The renumber had rewritten the element, so it no longer equalled the one that the other operator added | An edit of addresses is refused if a renumber follows another operator's edit. The same holds for the operator's own rollback |
| An older file undid a reordering of an IP set | I had assumed that no order matters | An IP set with `remove` is also one ordered element |
| An older file passed after the operator had applied a newer one | The base was the later of the file's and the last apply | The file's base wins |
| An older file undid another operator's grant after its own operator had altered that grant from a newer file | Undoing an own edit is allowed, and the other operator's element was no longer in the saved text | A file that undoes an own edit must contain each earlier edit by others unaltered. This replaces the rule for own rollbacks, and covers aborts |

## Cost

`policy get | jq ... | policy apply -` needs `--if-match` to remove or alter what another operator has added since the caller's last apply.
Additions need nothing.

## The second design: a base has a source

Model testers then found seven more cases, each of which asked for another exception. Their common cause was that one ID stood for three
different claims: a caller's statement, a record of what a path once held, and the caller's last apply.

| option | result |
|---|---|
| Refuse every undoing edit without `--if-match` | Rejected unbuilt. It breaks the documented read, edit and apply, and stops a pipeline for good after an admin's edit |
| Bind the record to the file's inode or an extended attribute | Rejected unbuilt. Editors replace inodes as git does, and `cp` keeps them |
| Send the source of the base, and let the contents contradict an unstated one | Chosen |

One walk over the history, newest first, attributes each element that the submission adds or removes to the last change that touched it.
The table in `docs/policy.md` decides what that means. This replaced the tracking of own edits and three separate rules for retags.
A removed grant that comes back altered is found by comparing flows, for the changes after the base.

The source travels in a header, because controllers of 0.5.0 refuse an unknown query parameter. The differences between consecutive texts
are cached, so the walk before the base parses each version once on each controller.

## What remains

Nothing tells a deliberate removal of an older grant from stale contents that lack it, unless they equal an older version. Such an apply is
accepted, with a warning that names the change. Stale contents that alter a removed grant are [compared by their flows](bugs/older-file-alters-removed-grant.md).
Two stateless jobs that share a token have no base to compare, so `run-pipeline` asks git which commit is the newest.

## Adapted test

The black-box test `test_apply_is_refused_after_history_is_trimmed` set up a second operator's change by reading into a pipe and then
replacing the whole policy, which is the reported bug. Its copy gives `--if-match` in that set-up step. The assertion is unchanged.
