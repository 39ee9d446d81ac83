# Three wrong reports about rotations and renumbers

**Found by** a model tester who followed the guides.

| symptom | cause | fix | test |
|---|---|---|---|
| After the guide's trial with one node, `key rotate --all` stayed `running`, and its dry run did not predict that | an offline peer needs the node's old key, and a node has at most two | the command and its dry run name the earlier change and its nodes. The guides say so too | `a_rotation_is_predicted_to_wait_exactly_if_an_earlier_one_has_its_node` |
| A complete rotation said that a live former peer accepts the old key | a suspected old disk kept the dropped peering, and the peer never acknowledges a key that it is not sent | from state version 7, its acknowledgement of the drop counts | `complete_rotation_names_a_former_peer_only_until_it_has_acknowledged_the_drop` |
| After a restore, `approve-retire` counted an offline node twice, also against `--max-ended` | it had one entry for each reason | the summary and the limit count the node once | `a_restore_lists_every_node_as_unreported_and_fails_max_ended` |

**What remains.** The second rotation still waits. Retiring the older key would cut the offline peer off before its deadline, and a third key would change every agent's records.
