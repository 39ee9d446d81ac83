# A device's connection stalled after a takeover during a renumber

**Symptom.** A gateway failed after its device had switched to a new address. The end of a TCP connection that sent first got a reset, and the
other end waited for ever.

**Cause.** The standby has no flow records, and a device does not know its mesh address. The standby asked the peer who had opened the
connection, but not on which addresses, so it sent from the device's new address. The peer's kernel had no such socket. A new node also
announced no restart, so nothing probed an idle connection.

**Fix.** The peer's answer has the device's address in its record, and the answer is kept under the ports and the remote end alone. A device's
node announces each start. If the peer's own address is retired, the standby cannot verify that the peer ever had it, so it resets the peer and probes the
device, whose answer gets a reset too. Resuming would let any peer send from any retired address.

**Tests.** `connection_resumes_or_is_reset_at_both_ends_after_a_takeover_at_each_renumber_step` has 96 cases, of which 34 failed before the fix.
`connections_of_a_device_survive_a_takeover_during_a_renumber` runs real kernels.

**Remainder.** If two devices both change gateways and the receiver's address is retired, no node knows whom to probe. The sender is reset.
