# The policy dialect

## Problem

Operators already have policies and editors for Tailscale's HuJSON, so Ceview reads that dialect. A
few of its behaviours are unsafe for a fleet in which a wrong rule stops loading docks, and some of
its features have no meaning without subnet routes.

## Decisions

| question | choice | the alternative, and why not |
|---|---|---|
| No `grants` or `acls` | Deny everything, with a warning | Allow everything, as the dialect does. A bad merge would open the mesh. |
| An empty file | Refused | Deny everything. A failed download or a shell redirection would stop all traffic. |
| `srcPosture` | Refused | Ignore it. It restricts a rule, so ignoring it allows more than was written. |
| `app`, `via`, `autogroup:internet`, roles | Allow nothing, with a warning | Refuse them, as 0.1.0 did: that turned away 12 of 21 published policies for constructs that open nothing between nodes. Treating `autogroup:admin` as every member would widen access. |
| `ipsets` | Evaluated to CIDR blocks when compiled | A selector of its own, which agents of 0.1.0 could not read. |
| A bare name | A host, or else a node that must exist | Let an unknown name match nothing. A typo would close a flow silently, and whoever enrolled under that name would get the access. |
| Undeclared tags | Refused only if `tagOwners` is present | Always require it. Ceview does not use owners, so a small policy would carry a section with no effect. |
| A CIDR with host bits | Refused, naming both readings | Truncate it. `10.10.1.5/24` may have meant one node and would select 256. |
| A test on a tag with no nodes | Use a node with only that tag | Pass. Then `deny` tests prove nothing on a new mesh, which is when they are written. |
| `autogroup:self` from one user | Compile to that user at both ends | Keep the selector. Every user's nodes match it as a destination, and would receive other users' names. |

## Parser

jsonc-parser gives a tree with byte ranges, which serves both error positions and the rewrite of
address literals: the new text is the old one with some ranges replaced, so comments and layout
cannot change. Deserializing with serde would have lost those ranges. The library's defaults accept
missing commas and single quotes; all of that is off, so that a file that Ceview accepts is also
valid for other HuJSON tools.

## Limits

A 30 MiB policy took 1.6 GB, and 700,000 `hosts` ranges 1.9 GB. Bytes are a poor bound: the syntax tree
takes up to 200 bytes for a two-byte value, and a 30-byte range is up to 62 CIDR blocks. So values are
counted by a scan before the tree is built, and selectors where they are defined as well as used.

Tests and diffs have no useful bound on their input alone, because their cost depends on how the
rules' node sets overlap. They count their steps instead, which unlike a timeout gives the same verdict
on every controller.

## Evidence

The Headscale project has captured 264 policies together with the verdicts and packet filters of
Tailscale's hosted service (`hscontrol/policy/v2/testdata`, commit f20f1f12). `ceview policy check`
agrees on 237 (189 in 0.1.0), for every node pair, protocol and port boundary, and disagrees on none. The other 27
were not compared: they use a refused feature, or the hosted service rejects them for a reason other
than a test.

Saving the example inventory and policy in 91 other ways (separators, titles, line endings,
byte-order marks, damaged values) gave no silent misread. 65 gave the same result and 26 were
refused with a message. The one bug was found by a unit test: with bare CR line endings, every CSV
error named line 1.
