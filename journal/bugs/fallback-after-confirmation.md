# An old key was retired under a live tunnel

**Found by** a model tester.

**Symptom.** A peer returned to an open rotation, and its new tunnel stopped when the old key was retired: for 0.2 s at a one-way delay
of 20 ms, and for 4.3 s at 600 ms.

**Cause.** The owner had confirmed without a session, and kept initiating from both keys. The peer switched, confirmed and answered both, so
after reordering the old key's session won. A peer could also answer the fallback just before its switch, and confirm before the first packet.

**Fix.** A fallback carries a fingerprint of the new key in its timestamp. A peer that has switched to that key ignores it, and an answered
fallback delays the confirmation. Every other session on the old key has an initiator that has not applied the switch, and so has not confirmed.

| option, rejected on paper | reason |
|---|---|
| A peer that has switched refuses every initiation from the old key | It locks out an owner that has not switched, and one that lost the new key with its disk |
| An owner that has confirmed stops falling back | It cannot reach a straggler |
| A tag of one bit | After a resync, an offline peer can have switched to a key that the owner has lost |

**An owner of 0.4.0** sets no tag. Every other initiation now carries a constant, so a peer that has switched recognizes the missing tag. It does not
answer, and initiates to the new key itself, on which the owner listens whether or not it has switched. After 1 s without a session it answers after all,
because an owner that has lost the new key looks the same. That owner's first tunnel to such a peer is 1.2 s later than before. With 3 s it lost packets.

**Tests.** `tests/data_plane/key_fallback.rs` in `ceview-tunnel`. The simulation checks at each step that no tunnel sends on a key that both ends have
confirmed (`simulation/old_keys.rs`).

**Still open.** A peer of 0.4.0 can answer a fallback, apply the switch and confirm before the first packet arrives. Its response equals a straggler's, and the
owner's confirmation is committed by then, so the owner can do nothing. Waiting another round before using the fallback would only move that window, and would
delay every straggler. Of the initiations of 0.4.0 from a replaced key, one in 50,000 matches the tag by chance and is ignored until the next, and one in 1,000 matches the constant.
