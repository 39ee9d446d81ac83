# A closing connection lost its retired address

**Found by** a model tester.

**Symptom.** After a renumber, a half-closed connection to a `--tun` node lost its response in an outage of several seconds.

**Cause.** The filter took a connection for closed once it had seen both FINs. A FIN leaves before the data ahead of it is
acknowledged. After 3 s without a packet the flow no longer held its retired address, and the kernel could not retransmit.

**Fix.** A connection is closed once both FINs are acknowledged. Until then it is forgotten after 20 min of silence, which is longer
than Linux retransmits.

**Test.** `connection_holds_its_retired_addresses_until_both_fins_are_acknowledged` in `ceview-tunnel`, which failed without the fix.

**Cost.** 16 bytes for each flow. If an end disappears before its last acknowledgement, the other holds a retired address for 20 min.
