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

**Second fix.** The fork still answered operators and nodes of the original cluster: its stamp had the same numbers, and a
controller with three voters refused nobody. The stamp now has the ID and `join_key` of the newest member. A controller that gave
that ID to another key refuses the client. One with any number of voters also refuses a client that is still ahead after a
linearizable read. `a_fork_that_has_grown_refuses_the_operators_and_nodes_of_the_original_cluster` shows both. The first test had
read the fork with the original's operator file, and now uses the fork's.

That costs about 11 bytes in each `Hello`, and one read for a client that is ahead. Each side now refuses the other's clients, so
nodes that have followed the abandoned side return only after a restore of the other. That already held once it had sent them a
generation.

**Third fix.** A model developer checked the argument that nothing more was possible, and found it too wide: a side that cannot stop
can still refuse clients that may belong to the other. A controller now keeps the stamps of the last 10 s of greetings. If it would
refuse a client with one of those, it also refuses clients that do not name its own newest member. That is the controller whose
address an old client has. The first version kept one stamp for each controller ID, which the fork's own member overwrote.
The test is `a_grown_fork_gives_no_stale_read_once_the_original_cluster_reaches_it`.

While the other side dials it, that controller serves no client without a stamp, such as one of 0.3.0. That also holds for an
original controller that a fork dials. A controller that lags behind a join needs one linearizable read for such a client.

**Fourth fix.** A model tester ended that refusal with `controller status` or a `--stale` read, whose answer gave the client the fork's stamp.
A controller now sends such a client no stamp while it lacks that of a recent peer:
`a_request_without_a_majority_does_not_end_the_refusal_of_a_reached_fork`.

**Fifth fix.** A model tester showed that a fork of three voters refused nobody if the original had two: the original's second voter
found its ID reissued, exited, and dialed no more. Remembering its greeting for good would let an abandoned image lock clients out of the
real cluster. So that voter now stays up without Raft, and greets the other side each second. When that side is gone, it restarts with
its own state. The greetings of small sides count, and small sides act on them, which also ends the stale reads of a fork of two
voters that an original of two has reached. The tests are `a_grown_fork_gives_no_stale_read_once_an_original_of_two_voters_reaches_it` and
`a_fork_of_two_voters_gives_no_stale_read_once_an_original_of_two_reaches_it`.

The first version left the real controller 2 without a leader, because the leader dialed whichever machine had last greeted it under that
ID. A greeting with a contradicting stamp no longer changes an address. The cost: a forgotten controller that has joined an image keeps the
controllers that it dials from serving clients without a stamp, until it is stopped.

A model tester then had the fork remove its own controller 2. The original's took that for its own removal, exited, and wrote `forked`, so
the fork answered again and the original had no majority. Its ID is now also looked up in the history. A controller that cannot rejoin
marks `origin` instead of writing `forked`, also without a lost request, after which an isolated restart had served stale reads. The tests are
`the_second_voter_keeps_its_state_although_a_fork_has_removed_its_id` and `the_image_of_a_removed_controller_does_not_resume_while_it_is_isolated`.

**What remains.** The fork serves its own clients: the operator file that grew it, and those that it has answered. Its new members,
which the original never dials, serve anyone who knows no later membership. Neither side can stop: each is a valid continuation of one
disk, and if the image was taken between two processes, exchanging the words "original" and "fork" changes no state. Any rule that stops
the fork therefore lets an old image stop the real cluster, as in `fork-displaces-current-controllers.md`. It would also miss every
answer from before the first contact. `a_grown_fork_gives_no_stale_read_to_its_own_client` is expected to fail.

**Failed attempt.** A dialed controller refused its own clients too. The fork's client then read from the two members that the original
never dials, and `the_original_cluster_answers_while_a_voter_of_a_grown_fork_dials_it` failed. That test has the same inputs with the
sides exchanged, so no rule passes both. Telling the other members would not end the stale reads either: cut off from the dialed one,
they have the inputs of a real cluster with one voter down, which must answer.

Closing the sessions of connected nodes at the first contact gains nothing. They have the fork's list of controllers, and would move to those members.

Both checks need a history that reaches back far enough, about 500 elections: the one between controllers to the fork's last
command, and the one of a client to the join of a member that has been removed since. Any bound on a snapshot's size has such a limit.

**Settled** by [the formation period](../formation-period.md): an image of a cluster that was installed as documented no longer starts.
