# `status` and `doctor` hid a node that does not forward

**Found by** a model tester, who saw `status` succeed for such an agent and a confusing duplicate. The rest came from reading.

| symptom | cause | fix |
|---|---|---|
| `status` omitted a node that a restored cluster lacks. With two nodes it printed an object instead of an array | A node whose task had ended was skipped | It is listed with `no_lease` and its error, which the table now shows |
| `doctor` exited with 0 although one of the agent's nodes was revoked | It examined the first node | It prefers a node that does not forward, and names it |
| After `node rename`, `--name` refused the name that `status` listed, or selected another node | It matched only the name of the enrollment | The current name comes first |
| `node show` called every node in `offline_start_tags`, and every machine after a power loss, a `duplicate` named `NAME~earlier` | The label predates suspected instances | The line says what may forward, and gives the name as part of its command |

`status` still exits with 0 whenever the agent answers, as it does for a single node that does not forward. Scripts read
`stop_reason` from its output, and `doctor` is the command whose exit status judges the node.

**Tests.** `nodes_resync_beside_one_of_the_same_agent_that_the_backup_lacks`, which had expected the omission,
`doctor_of_many_nodes_examines_one_that_does_not_forward`, `status_selects_a_renamed_node_by_the_name_that_it_lists` and
`node_show_does_not_call_a_suspected_old_disk_a_duplicate`.

**Cost.** `--name` with a name that no node enrolled under asks each node of the agent in turn.
