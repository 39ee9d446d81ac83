# After a restore, a LAN host gets another device's identity

Found by a model tester on release 0.5.0.

**Symptom.** A restore lost two devices, and the operator added them again in another order while their gateway was offline. Each host then had the
other's address and access, and kept it after `node revoke`.

**Cause.** A restored cluster reuses node IDs. The gateway kept the node of each ID that was in both assignments, with its old LAN address. That node
was rejected, enrolled again as `device-ID`, and so became the other device.

**Fix.** An assignment now belongs to a recovery epoch.

- The first assignment of an epoch discards each node whose ID has another LAN address, or only other client keys.
- A node that starts forwards only once its view has the epoch of the assignment. That covers a node from the disk, a standby's copy, and an enrollment
  that reaches the restored cluster before the gateway does.
- A gateway reports revision 0 until it has an assignment of its view's epoch, because the backup can have the same revision.

It needs no new message, so it also works with controllers of 0.5.0.

**Cost.** A gateway that restarts across a restore starts its devices after their resync, also with `offline_start`.

**Test.** `a_device_whose_id_is_reused_after_a_restore_keeps_its_own_host`.
