# Connections through a kernel interface died or hung after a restart

**Found by** a model tester, in five finds. Release 0.3.0 has them too.

| how it showed | cause | fix |
|---|---|---|
| behind `ct state invalid drop`, idle accepted connections died in the next renumber, and hung after a cut-off | conntrack dropped the probe, a SYN-ACK in the client's direction | a connection that conntrack saw arrive gets a SYN |
| the same for a half-closed connection | sockets in CLOSE-WAIT, CLOSING and LAST-ACK got no probe | they get one |
| a start in a renumber lost 2,200 of 3,000 connections | only a probed connection held its address, at 400 a second | each gets a filter entry when the node starts to forward |
| a connection on retired addresses ended at one end only | the agent deleted the address first, and no longer knew the peer | the address stays until the first probes. The flow log names the peer by the ports, and that peer gets a reset |
| a container's UDP stayed dead after its host had moved | each datagram renewed a translation to the deleted address | the agent deletes those conntrack entries with the address |

Probing at each new session would let the other end find a dead connection by itself. It lost because it would probe busy connections every 2 min.

**Tests.** These failed without the fixes, and need root: `an_idle_accepted_connection_survives_a_restart_and_a_renumber`,
`connections_survive_a_retirement_that_precedes_their_probes`, `a_restart_resets_the_other_end_of_a_connection_on_retired_addresses` and
`datagrams_of_a_container_leave_a_deleted_source_address`.

Another model tester found that in a staged renumber, a resumed accepted connection got the old source in the tunnel, as a new one would. It now keeps the
pair that its client dialed (`an_accepted_connection_resumes_after_a_restart_in_a_staged_renumber`).

**Cost.** A probe resets a socket whose peer has closed and forgotten it; its unread data stays readable. A connection on retired addresses now ends when the node forwards, and not at its start. The peer's reset is sent once, and needs the flow
log, which 0.3.0 did not write. Another peer that had the same ports counts it as a drop. A connection that was half-closed at the restart can hold a
retired address for 24 h after its end.

**A connection that conntrack has forgotten.** Conntrack forgets a half-closed connection after 60 s of silence, and a stateful firewall then
drops the SYN-ACK as invalid. By the kernel's state table, a SYN would open a new entry that makes the real segments invalid. An ACK needs
valid sequence numbers only while there is an entry, so a socket without one now also gets an ACK, which the kernel answers because it is outside the window.
`a_connection_that_conntrack_forgot_fails_after_its_removal` failed before. It costs one more local packet, and conntrack then takes the peer for the client.

**What remains.** A firewall that also drops new inbound connections drops that ACK, and so does conntrack while it takes a connection with a
repeated FIN for closed. `an_untracked_connection_fails_behind_a_firewall_that_drops_new_ones` is expected to fail. Aborting the socket through
`sock_diag` would cover a removal, but not a cut-off, and was not tried.

**Settled** by the [stored connection-tracking table](../connection-tracking.md), and by `sock_diag` for that firewall.
