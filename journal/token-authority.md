# What a token may do

## Problem

A token for imported gateways enrolled an unlisted name. The node got 10.10.0.1, which a rule for the database's
clients covered. A revoked gateway rejoined with the token in its environment file. A pipeline's token downloaded
the authority's key. A new host name enrolled a second node from the same disk. The options below were compared by
reasoning.

## Which names a token enrolls

| option | result |
|---|---|
| only rows, while a matching row is still reserved | The token gains power when its last row enrolls, which is when it is forgotten |
| only rows, while any node came from a matching row | The same after the last one is removed or retagged, and the runbook retags after enrolling |
| only rows, once such tags were ever imported | Chosen. One set entry for each combination of tags |

Release 0.1.0 did not record which nodes were imported, so the upgrade sees only the rows that are still reserved.
Importing the same file again adds the others.

## Scopes

A table of routes was the first plan. One route can both change rules and retag nodes, and `abort` serves every kind
of change, so the scope follows from the prepared action. An action that the table does not list needs an admin. A
scoped token is stored as a restricted token with exceptions, so that code which ignores the scopes sees a read-only
one. Settings have no scope, because `offline_deadline` and `offline_start_tags` weaken every other guarantee.

## Renames

Rewriting the policy's names, as a renumber rewrites its addresses, would make each operator's file stale, and
applying such a file would hand the old name's access to its next owner. A rename is therefore refused while a rule
or test uses either name. It then changes no verdict, and can start at once. It is still a rule change, so that the
history shows a rollback that the name has moved.

## The data directory

Refusing to start under a new name would strand a truck whose host name changed. A directory with one node runs
that node under any name. If it has keys but has not enrolled, it enrolls those keys under the new name, so an
enrollment whose answer was lost does not make a second node either.
