# A disk from when a controller was alone formed its own cluster

**Found by.** A model tester, on real processes.

**Symptom.** After 1.8 s without peers it led alone, served stale reads and confirmed writes that were lost. It later
rejoined with a forked log.

**Cause.** Recovery asks the voters that the disk names, and this disk names none. A fork reuses log IDs, so Raft does not
notice it.

**Fix.** With one or two voters, a committed membership that all of them lack proves a rollback. Operator files, nodes and
peers carry a stamp of their newest membership. A client that is ahead is refused. A peer that is ahead stops the controller,
which then restarts with that peer's whole state, or exits if it has saved a request since its start. The file `origin` holds
its own creation time, and a copied directory waits.

**Test.** `crates/ceview/tests/controllers/old_disks.rs`. Each test failed before its fix, and the last one is expected to
fail.

**Cost.** Added fields in `Hello`, `ClusterInfo`, the greeting and the probe, one peer request, and a comment in the operator
file. A cluster of one or two voters that is moved by copying waits until `origin` is deleted.

**Limits and rejected ideas.** The first plan kept the log if the proof came before Raft started, and always exited
otherwise. But an earlier process can have forked that log, and a fork of ticks alone needs no operator. Tokens keep their
format, because agents of 0.3.0 refuse any other; their list of controllers is the stamp. What stays impossible: an image of
the whole disk that no later controller reaches has the inputs of a real single controller, so it confirms requests to a
client that knows no later membership. For a fork that such a client grows with `join`, see `grown-fork-mixes-histories.md`.
`fork-displaces-current-controllers.md` has the faults of the first version.

**Second fix.** A model developer checked that argument, and found it too wide. Only `refresh-config` and the membership commands
wrote the stamp, so an operator file that had saved changes in the grown cluster for months knew nothing. Now a successful response
names a later membership, the client sends it from then on, and the command line keeps it in `FILE.membership`. Rewriting the
operator file instead would drop its comments, and race with `refresh-config`. The test is
`an_isolated_image_refuses_an_old_operator_file_that_the_grown_cluster_has_answered`. It costs one file, written once for each membership.

**Third fix.** The argument was still too wide: an image refused a client of the grown cluster, forgot that, and went on serving old
clients and the nodes that were connected to it. A plain stamp cannot stop it, because any node could then stop a real cluster of one.
A published stamp now has a MAC under the authority's key. An image that is shown an authentic one refuses every client at once, and stops
if a linearizable read does not bring that membership. The tests are
`an_isolated_image_answers_nobody_once_a_client_of_the_grown_cluster_has_reached_it` and `a_forged_stamp_stops_no_controller`.

That costs up to 12 bytes in each `Hello`. A client of a grown clone now stops a real cluster of one or two, as a greeting from that clone
already did, until the operator deletes `origin`. An image cannot verify a stamp from after a later `rotate-ca`, and then refuses only that
client. Keeping the earlier keys for this would defeat the rotation.

**What is impossible.** Take one run in which a cluster of one restarts, and one in which its image starts after a growth. The
disk is the same, no later controller or client reaches it, and the client has stored nothing from the grown cluster. Every input is then
equal, and the first run must answer. Such a client is one that the grown cluster has never answered, the command line of 0.3.0, one
whose directory is read-only, or an HTTP client that does not return the header. A node that has been offline since before the growth,
or that runs 0.3.0, is one too: `an_isolated_image_grants_no_lease_to_a_revoked_node` is expected to fail.

**Settled** by [the formation period](../formation-period.md): an image of a cluster that was installed as documented no longer starts.
