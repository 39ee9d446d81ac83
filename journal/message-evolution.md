# Adding fields and variants to messages

## Problem

Every message was positional postcard, decoded exactly. The same types are on the node connection, in
`nodes.redb`, in Raft entries, in the mesh state and in the history hash, so one new field in `Endpoints`
would have changed five formats. Release 0.2.0 needed dozens of new fields, while 0.1.0 has to keep reading
and writing the same bytes until the last controller is upgraded.

## Options

Only the last was built. The others were rejected on paper.

| option | result |
|---|---|
| A frozen copy of each 0.1.0 type, with conversions | A copy of every type that contains a changed one, and a conversion for each message to an old agent. Used only for the mesh state, whose layout changed as a whole |
| CBOR or Protocol Buffers for the new formats | Solves the future, but the types still have to give 0.1.0's bytes, so each would carry two sets of attributes. serde's CBOR also writes field names on a metered link |
| New fields only at the end of a frame | Does not reach nested types |
| A thread-local flag that a field wrapper reads | Little code, but a call without the flag silently writes the wrong format, and an older reader cannot skip a later field |
| A serde layer over postcard's primitives | Chosen |

The layer has two modes. Version 1 is postcard, without the fields that are marked `added`. Version 2 ends
each struct with a zero byte, and puts the size before each added field. Any struct can therefore grow later,
without having reserved anything.

On the 18 updates and snapshots in `messages-v1.bin`, as the best of 3,000 runs on a busy machine:

| for each message | postcard | version 2 |
|---|---|---|
| size | 109 bytes | 117 bytes |
| encoding | 0.12 µs | 0.16 µs |
| decoding | 0.45 µs | 0.68 µs |

Decoding first took 1.8 times as long as postcard's. Inlining made that 1.6, and reading single bytes without postcard 1.5.

## What is dropped, and what is refused

A whole message that the other end lacks is dropped, so a sender needs no check for an advisory one. A nested
variant cannot be skipped, since an update without one of its operations would be a different update: it needs a
capability. While the state is at version 2, reports lose their new parts, and nodes of the new release
reconnect at the upgrade to repeat them. An operator's request is encoded, decoded and compared, and refused
if anything was lost. Otherwise `renumber --staged` would have become a renumber of every node at once.

That check also refused the entry that upgrades the state, which is a new variant too, and the state stayed at
version 2. The test with the real old binary found it.

The log file and the snapshot keep their old formats until that entry, so a controller can go back to 0.1.0 in
the middle of an upgrade. An agent converts its file at once: it has no point at which it could know that going
back is over, and an old disk is a fault that the protocol already handles.
