# A UDP flow whose entry was lost got the wrong direction

**Found by** a model tester.

**Symptom.** After a restart or a pause, a streaming server sent first. With the fix for revoked UDP flows, narrowing the policy
to the client's direction then blocked every reply. Removing that direction ended nothing.

**Cause.** The filter took the first sender for the client.

**Fix.** If both directions are allowed, a datagram from a port below 32,768 to one above counts as a reply, for 3 minutes after a
restart or if that flow was seen before. Two low or two high ports still follow the first sender. A first version
[also judged new flows by their ports](udp-client-with-low-port.md).

**Tests.** `datagram_flow_keeps_its_direction_when_its_server_sends_first_after_its_entry_was_lost`, which failed without the fix.

**Cost.** A flow that really opens from a low port to a high one in those 3 minutes got the wrong direction, until the agent
[stored each flow's direction](flow-direction-is-guessed.md).
