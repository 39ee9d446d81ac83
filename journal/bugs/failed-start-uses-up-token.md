# A failed start used up a new token

**Found by** a model, by reading the fix in `restore-before-retired-authority.md`.

**Symptom.** After a restore from before `retire-ca`, an agent started with a new token and could not write its database, or was
killed. No later start used that token, so the node never trusted the restored controllers. The same happened to the nodes that a start
with a lower `--nodes` omitted.

**Cause.** The agent added the token to `seen-tokens` before it stored the anchors, and stored them only for the nodes that it ran.

**Fix.** It stores the anchors for every node in the directory, and then records the token. A repetition changes nothing for a node that
has them. After a failure the file `token` stays for the next start.

**Tests.** `a_start_that_cannot_store_the_anchors_of_a_new_token_does_not_use_it_up` and
`a_new_token_also_reaches_the_nodes_that_a_start_omits`.

**Cost.** A token counts as new until a start has recorded it. If only that write fails, and the token's authority is retired before
the next start, that start trusts the authority again until a controller answers.
