# A closing connection stalled after a lost acknowledgement

**Found by** a model, from a tester's lead. It was shown with a scripted peer, and not on real processes.

**Symptom.** A connection in CLOSING sent nothing more of its stream until the next keepalive, 2 min later.

**Cause.** smoltcp ignores the acknowledgement in a repeated FIN or a keepalive, because those lie before its window. The loss
recovery did take it, and then dropped smoltcp's retransmissions as needless. The peer had no reason to acknowledge again. That needs
a single segment in flight, as after a timeout, and the loss of the plain acknowledgement.

**Fix.** The adapter passes on the acknowledgement of every such segment separately, as it already did for data.

**Failed attempts.** 20,000 simultaneous closes between two stacks, with up to 50% loss, all completed: the keepalive rescues a stall
within that test's timeout. A script with four segments in flight also passed, because their acknowledgement is split.

**Tests.** `acknowledgement_in_a_repeated_fin_or_a_keepalive_releases_the_rest_of_the_stream` failed without the fix.
`simultaneous_close_delivers_both_streams_under_loss` is the search.

**Cost.** None.
