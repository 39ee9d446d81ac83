# A stopping agent delivers finished streams

The timers, the budget and the last item of "What remains" below were replaced later: see [the stop notice](bugs/stop-loses-finished-streams.md).

## The problem

After a plain SIGTERM, a running server got 130 kB of a 4.3 MB upload, and its client saw a clean end. The rest was in the server's agent,
which had acknowledged it and then exited. [Earlier work](bugs/discarded-upload-closes-cleanly.md) asked how to report that loss, and found
that nothing can once both ends have sent a FIN. But the loss need not occur.

## The design

Each direction of a connection has a writer that has finished, or one that has not. A reset reaches the second, so only the first needs
delivery. The agent finds out which by reading ahead, because a FIN can wait behind full buffers in two kernels and two agents. A stream
that goes on for 24 MiB, or pauses without a FIN, has a live writer.

- A finished stream to a peer needs the node, so the stop waits up to 5 s for it.
- A finished stream to a local reader needs only its socket. A second process takes the socket and the bytes.

## Options

| option | result |
|---|---|
| wait until every connection is idle | not built. One bulk transfer would hold each restart for the whole timeout, with closed listeners |
| give the rest to the kernel, by a larger send buffer | `SO_SNDBUF` is capped at `net.core.wmem_max`, usually far below the 4 MB that the socket already holds |
| release the lock and the ports, and keep the same process | not built. systemd starts the new agent only after the old one has exited, so one stalled reader would take the node off the mesh until the stop timeout, and then lose its stream |
| systemd's descriptor store | not built. It serves only a restart, and only under systemd |
| `fork` without `exec` | the child would keep the private keys in memory |
| **a second process, by `exec`** | chosen. The unit has `KillMode=process`. A container ends with its first process, so there the agent waits |

A connection whose two copies had ended used to be dropped with up to 1 MiB still unacknowledged in the stack. A stop would not have seen
it. It now stays until the peer has acknowledged everything.

## Cost

With three idle connections, five stops took 84 to 132 ms, against 75 to 105 ms for 0.4.0, at a load average of 107 on 32 cores. The
difference is the 20 ms for which the agent reads ahead. The unit was not run under systemd.

## What each part gains

The parts were built together. Each row names the test that was written for the part, and no part was measured with the others removed.

| part | test |
|---|---|
| the second process | `upload_is_delivered_after_both_ends_have_shut_down_and_the_servers_agent_has_stopped`, first case |
| reading ahead from the mesh | its second case, in which the end of the upload is still in the client's agent |
| waiting for the peer | `finished_upload_leaves_a_stopping_client_agent` |
| withholding the FIN after a known loss | `upload_loss_is_reported_after_the_stop_of_the_clients_agent` |
| reading ahead from the local writer | `stop_waits_neither_for_an_endless_upload_nor_for_an_idle_connection` |

## What remains

- A crash, or a peer that does not take a finished stream within 5 s, loses data that no reset can report once both FINs have passed.
- A kernel does not tell whether a server that aborts had read its input. `upload_loss_is_reported_after_an_abort_by_the_server` and
  `response_to_a_delivered_request_ends_with_a_fin_although_its_sender_aborted` show the agent the same events, so only one can pass.
  A message with the number of bytes that the server's kernel took would not separate them, and was not built.
- Reading ahead unblocks the writer, so the limit of 24 MiB does not show that it is unfinished. A model tester found this with random stops, in 1 of 120 streams.
  With a half-closed reader, uploads of 30, 32 and 34 MB ended cleanly for the client while the server got 129 kB and a reset. Those of 12 to 28, 36 and 48 MB passed.
  Every limit has such a window, as wide as the buffers of the writer's agent. This one is not inherent: the stopping agent could tell its peer, which would reset
  each writer whose FIN it lacks and send the rest of the other streams. That needs a new message, and is not built.
