# Which addresses leave the tunnel

## Problem

In release 0.4.0 a `--tun` agent opened a hole in the mesh's range for each local subnet, gateway, resolver and
controller. DHCP and DNS therefore decided what left unencrypted. Ten known issues had that cause, and six of them had
black-box reproductions. Seven rounds of fixes ([resolvers](bugs/clear-text-to-resolver-node.md),
[subnets](bugs/plan-collides-without-peering.md), [controllers](bugs/controller-address-in-mesh.md)) each traded one
case for another, and ended in a proof: two machines with equal inputs need opposite decisions.

The proof shows only that the agent lacks the information. The operator has it.

## Decision

The replicated state gives each address to one network. The whole range enters the tunnel, except exclusions, and no node
has an address in an exclusion. An address that both networks use belongs to the node, so the error is lost traffic, which
is logged, listed and repairable, and never clear text.

The earlier attempts failed because a lost LAN host could lock the machine out of its controllers. Now every socket of the
agent has the mark, so the repair always arrives.

| part | what it fixes by itself |
|---|---|
| no local exceptions | clear text for a node in a local subnet, at a resolver's address, or at a controller's |
| marked TCP sockets, and a DNS fallback | the lock-out that made the guesses necessary |
| a `prohibit` route for a range that is not on disk | clear text after a reboot with a full disk: no program has used the range |
| unused addresses before quarantined ones | the reuse of a removed node's address. The earlier objection, clear text to a router, is gone |
| the controllers' addresses are excluded | the refusals of `init`, `join` and `restore` for a peer address in the range |

The resolver's probe state machine (713 lines with its tests) and the firewall's per-port exceptions are deleted.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| an agent of this release at state version 5 | 25 lines that keep subnets and resolvers outside, as 0.4.0 did | Closing at once cuts machines off before an exclusion can be stored. Keeping the routes of the previous run fails at the first reboot |
| the upgrade | reported networks become exclusions, after the operator has accepted the list | Arguments to the upgrade command: the operator would copy the same list |
| a subnet that contains nodes, at the upgrade | a warning; the operator moves the nodes | Excluding it around the nodes takes up to 8 prefixes for each node |
| may a report exclude by itself? | no | One node could then take any unused address out of the tunnel |
| a strict `rp_filter` | a `goto` rule for each underlay address | `src_valid_mark` and a connection mark need conntrack, and ARP has no mark, so a gateway in the range would get no ARP reply |
| inbound TCP from the range | accept segments with ACK or RST for the machine itself | A connection mark makes every host track connections. The `socket` expression needs Linux 4.19 and another module |
| storing the controllers' addresses for the next start | not built | The DNS fallback is needed anyway, for a controller that has moved |
| when is a withdrawal complete? | every `--tun` member has stored it | "Or is confirmed down": such a machine boots with the old exclusion |
| cut off a node that cannot store a range | no; it reports that it is failing | A resync does not store the range either |

One trap was found while reading the leader's lookups. Debian resolves a machine's own name to loopback, so the leader
would not have excluded its own address, and `--tun` agents on the other controllers would have taken Raft into the
tunnel. The leader now adds its source address towards the other controllers.

## Cost

Programs lose a LAN or resolver inside the range until it is excluded, and a renumber onto such a network is refused
until then. Each connection to a controller carries the list of exclusions. At state version 5, a resolver that is a node
but no peer is outside the tunnel for the round trip until a controller names it, and a real resolver at a node's address is
inside unless an uplink shares the range. Release 0.4.0 probed in both cases.

## The upgrade, on real processes

A cluster of 0.4.0 had a `--tun` node with a LAN and a resolver in the range. One TCP connection to each carried an echo every
5 ms while the agent and the controller were upgraded and the upgrade was finalized. No echo failed or took 0.2 s. The preflight
named both exclusions, and a third subnet that had a node in it. That run is not among the project's tests.

## What remains

- A single controller that resolves its own name to loopback cannot know its address. A node can get it, which costs the
  programs of `--tun` machines their route to that controller, and leaks nothing.
- A controller that takes a node's address by DNS or a restore is unreachable for other controllers on `--tun` machines. One that is [moved there](bugs/controller-moves-into-the-range.md) exits.
- A socket that connects to the machine's own address during a collision still
  [holds it](bugs/connection-to-own-address.md), as on any Linux machine.

## Tests

`exclusions.rs` in `ceview-rollout` and in `system_tun`, `a_node_opens_no_flow_in_a_range_that_it_cannot_store` and
`a_withdrawal_is_reported_only_once_the_disk_lacks_the_exclusion`. The tests of the probes are deleted with them.

## What a model tester then found

| find | fix |
|---|---|
| a userspace node stored an exclusion, missed its withdrawal, and sent clear text at its first offline start with `--tun` | a node without a kernel interface stores no prefix |
| 31 container networks pushed a LAN in the range out of the report | networks in the ranges are reported first. For an agent of 0.4.0, the upgrade can only name the node |
| the upgrade did not announce that programs lose a gateway on a /30 | it has a warning for those |

Putting every network in the range first was not enough. A machine's own addresses sort before its subnets, so 72 subnets in
the range filled the report with addresses, and excluded subnets kept their entries for good. The subnets and gateways that
are not excluded now come first, so each exclusion makes room for an omitted one. `range exclusions` names a node
whose report may still omit some. A larger limit would only move the threshold, and every report is in the replicated state.

A node that changes from `--tun` to userspace mode without `remove-tun` leaves its routes in the kernel. No withdrawal waited for
it, so its programs could send clear text to a node in a withdrawn exclusion.

| option | verdict |
|---|---|
| delete the exclusions at the userspace start | The agent may lack the privilege, and the machine would lose its LAN |
| refuse to start | An upgrade would stop an agent that has worked with those routes for months |
| report the routes as an interface whose revision is current only while it has no withdrawn prefix | Chosen. It needs no new message, and other withdrawals do not wait (`a_withdrawal_waits_for_the_routes_of_a_former_interface`) |
