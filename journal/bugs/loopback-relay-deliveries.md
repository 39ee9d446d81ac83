# A node on a controller's machine refused its relay's deliveries

**Found by** a model tester, after the fix in `loopback-endpoint.md`.

**Symptom.** With Debian's `/etc/hosts`, a gateway without UDP never reached such a node.

**Cause.** The node had resolved the relay to 127.0.1.1, and had sent it no authentic frame. The relay delivered from other
addresses of the machine, which the node did not know.

**Fix.** A delivery from an address of the node's machine, with the port of a relay at a loopback address, counts as that relay's.
Replies still go only to the resolved address.

**Tests.** `a_relay_at_a_loopback_address_delivers_from_any_address_of_its_machine` in `ceview-tunnel`, which failed without the fix.

**Cost.** None.
