# A fork that was grown with `join` took part in the original cluster

**Found by.** A model developer, by reading the code, while fixing `old-disk-of-sole-voter.md`.

**Symptom.** An isolated image of the first disk was grown to three voters with an old operator file. Both sides then had the same
cluster ID, controller IDs and membership stamp, and accepted each other's Raft messages.

**Cause.** Only memberships were compared, and neither was ahead.

**Fix.** A greeting and its response name the last applied command and the process that proposed it. The end that has applied more
looks that up in its history, and closes the connection if it has another entry there. A controller that joined a fork also takes
no state in which its ID has another `join_key`.

**Test.** `a_fork_that_has_grown_exchanges_no_entry_with_the_original_cluster` and
`a_controller_that_joined_a_fork_does_not_take_the_id_of_an_original_one`.

**Cost.** About 100 bytes for each peer connection.

**Limits.** Both sides have saved changes, and nothing in their states says which is the original, so neither stops: the operator
chooses. Until then the fork serves any client that reaches it and whose stamp it has caught up with.
