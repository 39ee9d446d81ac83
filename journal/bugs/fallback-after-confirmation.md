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

**Tests.** `tests/data_plane/key_fallback.rs` in `ceview-tunnel`.

**Still open.** An agent of 0.4.0 neither sets nor reads the tag, so the race remains on its tunnels. One in 50,000 of its initiations
from a replaced key matches the tag by chance, and is ignored until it sends a new one.
