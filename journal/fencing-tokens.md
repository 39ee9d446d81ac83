# Fencing tokens

## Problem

A copied disk has its original's WireGuard key, and a tunnel followed whichever machine spoke last. With a copied ext4 image and an original that
had lost only its controllers, 10 of 10 connections reached the original. Fresh keys at a takeover left three cases open: a copy with the
original's instance ID, a fifth key during one peer's absence, and a copy that cannot write its disk.
[Two attempts](bugs/takeover-shares-key.md#fresh-keys-for-another-lock) at the first case replaced the stored key, and so locked out old disks and backups.

A copy and a reboot send the same messages, so the design does not tell them apart. It orders all processes of a node, and lets peers refuse the earlier ones.

## Options

Only the chosen design was built. The others were rejected on paper, for these reasons.

| option | result |
|---|---|
| The controller certifies a signing key of each process, and each end signs its handshake | Two signatures and four verifications for each pair of processes, which is about the cost of a second handshake, and a signature on a controller for each start. It protects against nobody: whoever holds a node's keys can take the node over at a controller. The WireGuard key already authenticates what a session says |
| A new counter in the replicated state, raised when the lock changes | A state field, and a second rule for restores. The lease epoch already counts exactly this |
| The controller publishes the number when it grants the lease | A node in `offline_start_tags` that loses power before its write would start with an older number than its peers know. So the node publishes, after the write |
| Compare numbers alone | A running process gets a new number after a restore or an offline start, and a hub would lose all of its sessions at once. A token therefore also has a random process ID, and a fence admits its own process under any number |
| Carry the token in new handshake messages | No extra round trip. But release 0.4.0 drops them, and a peer without a controller cannot know that an agent was downgraded. Release 0.4.0 ignores bytes after a ping |
| Publish a fence at every start | A message to each peer for each restart. The gates already know when an earlier process may be leased, so a grant carries one bit for that |
| Refuse sessions without a token while a fence exists | It would also fence an original that runs 0.4.0. But a downgraded agent would lose each peer that has no controller, and such an original would not stop answering handshakes |
| Mix the number into the tag of each relay frame | No new frame. But a relay would refuse a node between its new token and the commit of its fence, which after a restore can take seconds. The relay asks for the token instead, and keeps the old location meanwhile |

The first response to a handshake wins, so an original that is nearer than its copy would win every time. A peer therefore tells a refused process
to stop answering it. That notice affects only the one tunnel, so a hostile peer gains nothing by it.

Whoever steals a key can claim the highest number. A controller stores no fence above the node's newest lease, and a peer keeps a fence that it
learned from a session only as long as the key that authenticated it. A rotation thus ends the damage, as it did before.

## Cost

Both benchmarks ran on one pinned core of a machine with a load average of 85 to 140, three times each, alternating with the parent commit.
The differences in CPU time are within the noise, except for renewals. The design adds no public-key operation anywhere.

| `cargo bench -p ceview-tunnel --bench hub -- 20000` | before | with tokens | every node has a fence |
|---|---|---|---|
| the hub's CPU time for 20,000 first contacts | 2.8 s | 2.5-2.7 s | 2.4-3.0 s |
| the same for a rotation of all keys | 2.7-3.3 s | 2.8-3.2 s | 2.7-3.2 s |
| handshakes for both | 40,000 | 40,000 | 40,000 |
| memory for each end of a tunnel | 2.7 KB | 2.9 KB | 2.9 KB |

A first packet to a node with a fence waits exactly one more round trip, and a renewal or a rotation none, because the old session carries the traffic.

| `cargo bench -p ceview-rollout --bench scale -- 100000` | before | after |
|---|---|---|
| renewing all leases: time in `apply`, and bytes to each node | 9-14 ms, 21 | 15-19 ms, 23 |
| enrolling all nodes: log bytes for each | 192 | 195 |
| a rotation: time in `apply`, and bytes to a hub | 1.0-1.4 s, 35,022 | 0.9-1.6 s, 35,022 |
| all nodes publish a fence at once: time in `apply` | | 74-97 ms |
| the same: bytes to a hub, a server, a gateway and a scanner | | 24,677; 6,231; 68; 445 |

The last two rows are the worst case, a restore or a power loss of the whole fleet. Removing those fences a lease later costs about as much again, spread over the renewals.

## What went wrong on the way

- After a refusal the tunnel forgot its path, and could still have a session. The data plane then released and queued the same packet until the stack
  overflowed. A tunnel now counts as able to send only with a path.
- The first relay test passed without the relay's check, because the copy's next frame always moved the location back within 20 ms. It now sends every 730 ms.
- Giving the model's clones their own lock made each original a suspected instance, which hid the removal of `Gate::EarlierInstance`. Only exact clones have one.
- Publishing fences in every restore raised the states of `rules-restore` from 182,000 to 271,000. Only nodes with a copy or a stored lease do so now.
- Without fresh keys, a takeover can leave a key request open, which exposed [an offer from the replaced instance](bugs/replaced-instance-offers-keys.md).

## Two exact copies that both reach a controller

A controller took each copy's connection for a reconnect of the other, and closed the old one. Each then renewed and published a higher fence, so the
node changed machines about once a second, with no event. No scenario had left both machines connected.

| option | result |
|---|---|
| Refuse another lock while the node is connected | Not built. After a power loss the old connection still counts, so the reboot would wait for the heartbeat timeout |
| Refuse a process whose lease epoch is not the newest | Not built. A grant that is lost with its connection would make an ordinary reconnect a duplicate |
| Record the connected process in the state | Not built. A late report from the previous boot could overwrite it, and refuse the only running process |
| Compare the process's newest grant with the published fence | Chosen. Only a process that received a grant publishes a fence, so a newer fence of another process proves that both ran at once. It needs one field in `Hello`, and none in the state or the log |

The grant comes from memory and never from a stored lease, which can be older than the fence after a power loss. The fence ends after one lease, so
a refused process also says that it was refused. Otherwise the two would swap once in each lease. A process whose lock is the recorded one is never
refused, so one of the two can always connect. The cost is that the later process wins, even if it is the copy.

## Evidence

The simulation's clones used to lose all of their datagrams, and no simulated node had a lock ID. Clones now answer probes from a port of their own, each
reboot changes the lock, and a check that reads no token fails if a peer exchanges a packet with a displaced machine. The model check has a
counterexample without each of the gates `Fence` and `LatestLease`. The scripted scenarios fail without the relay's check, and without the wait for the write.

## Still open

The fresh keys of a takeover remain for state version 5, and wherever either machine or a peer runs 0.4.0. Their three open cases remain there too, with the expected
failure `original_that_runs_release_0_4_0_is_refused`. `rotation/takeover.rs` can go once a release no longer serves agents of 0.4.0.

No design can fence an original at a peer that hears from neither a controller nor the copy, or an exact copy that resumes from a stored lease and reaches no controller.

A node in `offline_start_tags` whose write fails presents its new token all the same, or an unwritable copy would share its original's traffic. If it then
starts without a controller, its stored token is too old. That loses traffic where the alternative would misdeliver it.

## A returning original reset its connections

`cloned-node.toml` failed in 3 of 24 runs. When an isolated site returned, a peer learned the copy's fence up to a second before the original had its new
lease, and the original answered its application's next segment with a reset. A fenced process now drops the segments of open connections, and refuses
only new flows.
