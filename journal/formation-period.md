# The formation period: no fork from an image of the first controller

## The problem

An image of the first controller's whole disk, taken before the others joined, started as a cluster of one. It gave stale reads,
confirmed writes that were lost, and leased a revoked node. Three expected failures and a black-box test with an ext4 image showed it.
[Five fixes](bugs/grown-fork-mixes-histories.md) had added evidence that arrives later, and
[a proof](bugs/old-disk-of-sole-voter.md) said that nothing more was possible: the image has the disk and the inputs of a real single controller.

The proof holds only for a disk with two abilities. Of these three properties, one disk can have any two:

1. It resumes by itself after a reboot.
2. Its cluster can grow.
3. No image of it forks that cluster.

## Options

| option | result |
|---|---|
| `init` makes a cluster that serves nothing before three voters, and `--standalone` one that refuses `join` | Safe, but plain `init` no longer gives a usable controller, and a restore needs three machines before any node gets a lease. Not built |
| the reverse default, with `init --voters 3` | The default stays unsafe, or plain `init` and `join` stop working. Not built |
| the first saved change decides | A restart of an unused controller must then refuse reads, and the image still confirms a write. A cluster that is used before its `join`, as every restored one is, stays open. Not built |
| a sole voter asks for a confirmation after every reboot | Safe, but an unattended single controller would let its leases end. Not built |
| a witness in `/run` or `/dev/shm` | Also detects a rollback in place, but systemd and containers clear those at a restart of the process. Not built |
| **give the disk property 2 first, and exchange it for property 1 after an hour** | Chosen |

While a cluster forms, the file `formation` holds facts that only the running kernel has: the boot ID, the file system's ID, the block
device's sequence number and the inode of the mount in sysfs. A restart of the process finds the same facts, and an image cannot. After
an hour with one or two voters the controller deletes the file, and from then on refuses a second voter.

Safety does not depend on the hour, which only selects the ability that a disk has. Any value is safe. Deleting the file is also the
operator's confirmation, and a directory of 0.4.0 lacks it, so it is settled without a migration. Nothing is replicated, so the state version does not matter.

The mount ID of `statx` would be simpler than the last two facts, but each start of a sandboxed service gets a new one.

## What the model check found

`decide_restart` and `may_add_voter` are pure. The check grows a cluster from one voter to three with every order of replication and
settling, and starts every subset of the controllers from every combination of disks and images. Each of five weakened rules gives a fork.

- Two voters are not safe by themselves. The promotion of a third commits on the leader and the new voter alone, so an image of the leader
  and a second voter that is only behind formed a majority. A doubtful disk now also waits for each learner that may have been promoted.
- My first claim was too wide: that any images of a forming cluster are harmless. Images of the first and the third controller, with a
  current second one that lags, fork. That is a rolled-back majority, which no cluster survives.

## Cost

- A cluster of one or two voters that reboots within an hour of its start needs one `rm`. `status` and the log name the file.
- A `join` to a controller that has been alone for over an hour needs `--accept-old-images`.
- One file is written at each start and each change of the voters.

## What remains

No design that keeps a single controller usable can stop these, because each has the disk and the kernel state of a run that must answer:

- An image of a settled controller, after the operator has grown it with `--accept-old-images`. The expected failure is
  `an_accepted_image_of_a_settled_controller_gives_no_stale_read`. Converting by a restore instead would leave the same image answering the same old clients.
- An image that 0.4.0 wrote, an image that the operator confirms, and a snapshot with memory.
- Old disks on a majority, a single controller included.

A file system that is rolled back while it stays mounted needs a witness outside the disk, which [a run record](run-records.md) now is.
The stamps and the log history stay for all these cases, so this design deleted no code. Their tests now use such a disk.
