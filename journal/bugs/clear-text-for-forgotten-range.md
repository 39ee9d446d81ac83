# A `--tun` node forgot a range, and sent it in clear text

A model tester found it on release 0.3.0. It took a restore that lost the renumber, or a full disk during one and then a reboot.

**Cause.** A range that the controller did not list counted as released. A failed write ended the acknowledgement's wait for the disk.

**Fix.** At a snapshot of a later epoch, a node keeps its ranges until the controllers name or release them. `range release` therefore accepts an
unknown range after a restore. Letting nodes report such ranges for all to route was rejected, since one node could then close any network.
A node with a kernel interface reports a new range that is not on its disk. From state version 5, that holds its switch until the deadline.

A model tester broke the first version three times. The wait for the disk had no end, so such a node held revocations and could not resync.
Each session appended the ranges again. A mistyped part of a retired range was "released".

Another broke the second version, which withheld the acknowledgement until the accept step ended or a snapshot arrived. Acknowledgements are cumulative, so that node
held the queue of rule changes, could not renew its lease, and was cut off by another node's rotation. The report replaced that wait.

A third showed that a stored part of the new range hid the rest, if it had the node's own address. The whole range is now compared:
`a_new_range_is_unstored_although_a_part_of_it_is_stored`.

**Cost.** A `--tun` node with a full disk holds a renumber until the deadline. Each `--tun` node sends one more report in a renumber. There is one new message, two state fields and one header field.

**Tests.** `the_range_of_a_lost_renumber_is_kept_until_it_is_released`, `a_new_range_is_unstored_until_a_write_succeeds`,
`an_unstored_range_holds_the_switch_until_it_is_stored_or_the_deadline`,
`an_unknown_range_can_be_released_only_after_a_restore`.

**Still open.** A model tester let the deadline pass with the disk still full, and rebooted the node without a controller. It sent the new range in clear text.
No fix exists at the node: it has stored nothing since before the renumber, so it starts exactly like one that never heard of it, and cannot tell that range from
any other network. Holding the renumber past the deadline does not help either, because peers switch by themselves: the tester saw the same leak while it was open.
The expected failure is `a_new_range_survives_a_reboot_with_a_full_disk`.

## After a lost enrollment

A model tester enrolled a node again that a restore had lost. Its empty directory lacked the lost range, so the agent deleted that route and sent the range in clear text.

**Fix.** An agent that enrolls in a restored cluster takes the networks that the kernel still routes for lost ranges. The test is
`a_node_that_enrolls_again_after_a_restore_keeps_its_routed_ranges`.

**Cost.** A machine that comes from another mesh, or missed a release, keeps that range closed until `range release`. After a reboot or `remove-tun`, an empty
directory is a new machine, which never knew the range.

**Settled** by [exclusions](../address-exclusions.md), which also lists what remains.
