# Keeping a client's key retired, and revoking its gateway

## Problem

Reviews by models found three ways in which [a stock client's](wireguard-clients.md) keys outlived what Ceview said of them. A takeover made an old key
valid again. `set-key` accepted a key that had been replaced. And a gateway's revocation was `complete` while its clients still trusted it.
The options were compared by argument. Only the chosen ones were built.

## The first handshake

The gateway that saw the handshake dropped the old key at once, and told its standby up to 0.1 s later. A controller accepted the report only from the active gateway.

| option | verdict |
|---|---|
| Poll faster | It only shortens the window |
| After a takeover, refuse the current key of each client that has a next one | It cuts off every client whose file is still on its way, which can take days |
| Accept a new key only once a controller has recorded it | A client that loads its file during an outage has no access until that ends |
| **Hold the new key's packets until the handshake is durable** | Chosen. Durable means recorded by a controller, or else on the gateway's disk and at each standby that has polled within 1 s |

The packets are queued, not dropped, because the first one is usually a DNS query with a retry after 5 s.

A standby now reports the handshakes that it knows. Its report does not retire the key, because a rotation could then complete while the active gateway
still accepted it. The controllers pass it on in the assignment, and the active gateway drops the key and reports as usual.

What remains is a gateway that is alone at the handshake and then fails. Its successor cannot tell that from no handshake, so it must either accept the
old key or refuse clients that have done nothing. The controllers still list both keys then, and no rotation is `complete`.

## After a restore

A gateway stores each replacement that it has seen, and reports it to the restored controllers. If every such gateway has lost that record, the backup and the disks equal those of a
history without the replacement, in which the old key has to work. A stock client cannot prove anything else. So no design can refuse that key without refusing every client's key after a restore.

## Keys that come back

The state keeps 8 bytes of each key that was replaced, cut off or revoked, for all clients together. Keeping only each client's last key would have
accepted an export from two rotations ago. The valid keys of a removed client are not kept, because removing and adding it is how it changes its `via`.

## A second `set-key`

A second `set-key` could replace the next key after its handshake, and before a controller had recorded that. The gateway then got an assignment without that key,
forgot its handshake, and accepted the old key again.

| option | verdict |
|---|---|
| Refuse `set-key` while a next key exists | A file that was lost or stolen on its way could not be replaced |
| **Make the replaced key current when its handshake is reported** | Chosen later. The result is the one without the outage. `node show` omits the key until then, so an operator who replaced it because it leaked has to revoke the client |
| Make the latest key current | A gateway's revocation would count its file as loaded |
| Keep the replaced keys in the assignment, and let a handshake with any of them only retire the old key | Built first. It cut off a working client before any deadline, against P4 |

## A revoked gateway

No message can make a stock client distrust the key in its file. So the revocation waits for new files. It has no deadline: a cut-off would take the
client's access and leave its trust. The state records each pair of a gateway and a client when the gateway loses the group, not at the revocation, so a
gateway that was retagged first is covered. A next file that was written before the loss does not count as new.

## Two revoked devices

A revoked agent confirms its stop, which closes its pair with another revoked node. A gateway erased a revoked device's node without that. A model's test revoked two peered devices, and
both revocations waited for 24 h, as did a rule change behind their removed flow. The state now keeps the gateways that may run each revoked device, and their reports of a later
assignment are its confirmation. A standby counts too, because it can run a copy. Letting the node confirm before it is erased would miss a gateway that had restarted meanwhile.

The first version took a gateway's report for all of its instances, and the gateway could send it before it had detached the device. Now it detaches first. A gateway with an
earlier instance confirms nothing until its next report without one, and its suspected copy leaves the revocation provisional (R33).

## The handover of copies

Writing the model for the [handover's](gateway-failover.md) check showed that a standby restarted its sequence with each `MirrorClient`, and one term
can have two. A late request of the first could then release the grant of the second. The sequence now belongs to the process, and the check fails with the old one.

## The checker without a gate

An earlier phase with a former gateway behind a partition never saw the removed port pass. That gateway stops by itself when it hears its successor's
beacons, and the server fences it after a session with the new one. The phase now blocks both. It needs no special binary to remove the gate,
because a false `confirm-down` has the same effect.
