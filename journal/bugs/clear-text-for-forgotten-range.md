# A `--tun` node forgot a range, and sent it in clear text

A model tester found it on release 0.3.0. It took a restore that lost the renumber, or a full disk during one and then a reboot.

**Cause.** A range that the controller did not list counted as released. A failed write ended the acknowledgement's wait for the disk.

**Fix.** At a snapshot of a later epoch, a node keeps its ranges until the controllers name or release them. `range release` therefore accepts an
unknown range after a restore. Letting nodes report such ranges for all to route was rejected, since one node could then close any network.
A node with a kernel interface acknowledges a new range only from its disk.

A model tester broke the first version three times. The wait for the disk had no end, so such a node held revocations and could not resync; it now
ends with the accept step or a snapshot. Each session appended the ranges again. A mistyped part of a retired range was "released".

**Cost.** A `--tun` node with a full disk holds a renumber until the deadline. There is one new message, one state field and one header field.

**Tests.** `the_range_of_a_lost_renumber_is_kept_until_it_is_released`, `a_kernel_interface_acks_a_new_range_only_from_the_disk`,
`an_unknown_range_can_be_released_only_after_a_restore`.
