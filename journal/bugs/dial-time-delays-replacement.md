# A sender replaced its dead relay connections after 3 s

**Found by** a model tester, as a gap after overlapping faults without UDP, and then by a project test.

**Symptom.** A node without UDP lost its NAT's mappings and one relay while it sent. Its traffic paused for 3.2 s in the test network.
With every relay running, a new connection to the third relay hid the delay.

**Cause.** A busy connection sends no keepalives, so only an unanswered query replaces it, after five query intervals. The interval came
from the first query, whose time included the fallback and the TLS handshake. The replacement also waited for the query's next round.

**Fix.** An answer that needed a dial is no sample, and the first replacement has its own timer. The gap is now 1.7 s.

**Limits.** On real processes and a busy machine, a controller's power loss together with the loss of the sender's mappings cost 1.7 s
instead of 2.1 s. When the receiver lost its mappings too, 15 s after another controller had returned from a power loss, two of
six flows paused for 2.3 and 2.4 s. That was not traced.

**Failed attempts.** The timer alone changed nothing.

**Tests.** `a_sender_without_udp_survives_the_loss_of_its_mappings_and_of_a_relay` in `ceview-tunnel`, which failed without the fix.

**Cost.** On a link with a round trip over 1 s, the first query after a dial starts a second dial, which its answer cancels.
