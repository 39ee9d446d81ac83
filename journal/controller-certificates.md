# Controller certificates and node identities

## Problem

A controller serves up to 20,000 TLS connections, and all of them can reconnect at once. Node identity
keys rotate with the WireGuard keys. The trust root must be replaceable while gateways are away for
hours, and an expired root must not be an outage.

## Nodes: raw public keys

| option | why not |
|---|---|
| a certificate for each node | enrollment and each rotation need a signing step, a revocation needs a list, and each handshake verifies one more signature |
| no client authentication, then a signature over the exporter | one code path for all keys, but an unauthenticated client gets as far as the message decoder |
| **the identity key as a raw public key (RFC 7250)** | chosen: the handshake proves possession, and the replicated state authorizes |

A node in a rotation does not know which of its keys is committed, so it also proves its other keys
with signatures over the TLS exporter. These options were compared by reasoning, not built and timed.

`tokio_util::codec::Framed` was the first plan for framing. Its write buffer keeps its largest size and
copies each message, so one 300 KB policy sent to 8,000 nodes would leave 2.4 GB allocated (arithmetic,
not a measurement). `MessageStream` queues shared `Bytes` instead, and shrinks its read buffer to 128
bytes. The buffer grows with the bytes received, never with the length that a header claims.

## Controllers: everyone holds the authority

The authority's key is replicated state. Each controller issues its own certificates in memory at each
start. So there is no certificate file to expire, copy or forget, and a join needs only an admin token.

The price is that one stolen disk can impersonate any controller until `rotate-ca` and `retire-ca`. An
offline authority would not remove that risk: a stolen controller certificate is already a Raft peer,
and Raft trusts its peers. Short-lived leaf certificates gain nothing while the signing key is beside
them, and they would strand nodes with wrong clocks. Leaves therefore run from 1970 to the root's expiry.

The first plan used Ed25519 throughout. Browsers do not accept Ed25519 certificates, and the API serves
a web page, so the root and the API leaf are P-256 and only the node and peer leaf is Ed25519.

## Rotation

| option | a node that is away during the rotation |
|---|---|
| publish the new root, wait for every node, then switch | holds the rotation up, or is stranded at a deadline |
| serve a certificate by the client's root hint | works, but the old private key must be kept |
| **sign the new root with the old key, and send that in the chain** | chosen: connects at any later time, and the old key is dropped at once |

Path validation does not check a trust anchor's own expiry, and follows six intermediates. A test
connects a node whose only root expired six rotations ago.

Peers ignore expiry altogether. Otherwise a cluster that was off past the expiry, or whose clocks were
wrong, could not elect the leader that would replace the root.

## A certificate for the controller's host

A model tester found that Python's `requests` fails on the certificate's name. The first guess was to add `--host` to the leaf. That cannot work: every
existing root has name constraints that permit only `ceview.internal` and `localhost`, and one name outside them invalidates the whole leaf, also for
clients of 0.4.0.

| option | why not |
|---|---|
| a root without constraints | operators import it in browsers, and its key is in every backup |
| the hosts in the stored root | each join or move would need a rotation, which every node then downloads |
| a second root for hosts, under another name | old anchors could not follow a rotation without a second stored chain |
| **the same root issued again on request, with the members' hosts permitted, and a second leaf chosen by SNI** | chosen: no stored format changes, and a controller gets its leaf at its next start |

A permitted DNS name includes its subdomains, so the host `one` would permit the top-level domain `.one`. The anchor therefore excludes `.HOST`, unless another
permitted name lies below it. A cross-certificate no longer has constraints of its own: those of the client's anchor apply to the whole chain. Listing the hosts
there would have put text from `controller.toml` into the chain that every node verifies.

The operator's file keeps the narrow root. Each issue has a new signature, so `refresh-config` would rewrite the file every time.
