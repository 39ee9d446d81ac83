# Keeping the kernel interface closed

## Problem

The interface of release 0.2.0 was closed only while no other program touched the network. A flushed
ruleset admitted the LAN until the agent noticed, a reloaded one was never repaired, and a deleted routing
rule sent clear text, as did a retired range. The same firewall broke containers, local NAT and carriers.

The options below were compared by argument unless a result is given. Of the 25 tests in `system_tun`, 21
fail against the binary of 0.2.0. Everything ran on one kernel, Linux 7.3.

## Two layers for each direction

No single mechanism survives every other program, and a stopped agent repairs nothing. So each direction has
two that fail independently: routes and nftables outbound, nftables and `tc` inbound.

| second inbound layer | verdict |
|---|---|
| an nftables table with the `owner` flag | It survives a flush, but not the agent. A ruleset that was saved with it would also be refused as a whole, which breaks the operator's own reload |
| routing rules before the `local` table | They see addresses after NAT, so they would drop the replies of a translated service address, and miss a published port |
| IPsec block policies | An inbound selector cannot name the input interface, so each container bridge would need `disable_policy` |
| classic BPF on `tc` ingress | Chosen. It needs only `CAP_NET_ADMIN`, outlives the agent, and sees ARP, which spares an `arp` table. Its cost is a qdisc on other programs' interfaces |

The filter knows only the node's own addresses. Checking sources would repeat the whole plan in a second language.

Routes in the main table would need no rule, but that table cannot exempt a controller or the WireGuard port.
Instead the rules and routes have the protocol `kernel`. On a reconfiguration, systemd-networkd 252 deleted a
control rule and a control route, and left ours and the filter. Its first start deleted neither control.

The agent compares the table with the listing that it read after writing it. Comparing the ruleset's generation would be
shorter, but two agents on one machine would then rewrite their tables in turn forever. One check of everything takes
14 netlink exchanges and 3 to 4 ms of the node's task (debug build, under `perf trace`, on a busy machine).

## Masquerading

It ignores the route's source, and takes the first address of the interface that matches the next hop.

| option | verdict |
|---|---|
| reorder the addresses, or lower the scope of the retired one | Each deletes the address for a moment, and the kernel then drops its masqueraded connections |
| give each address its range's prefix | A move within the range leaves two that match |
| an SNAT rule of our own | It would open the mesh to whatever the machine forwards |
| translate in the filter | New flows would hold the retired address forever |
| a peer in 240.0.0.0/4 for each address, as the gateway of its routes | Chosen. The route then selects the source for containers as it does for sockets |

## Carriers

A default route landed on the interface because the kernel resolves a gateway through any route of link scope,
so ours now have global scope. A DHCP client's socket is bound to the uplink, skipped the tunnel's route and met the
`unreachable` one, so DHCP has a rule of its own. Accepting all tracked replies would be more general, but
turns conntrack on for every hub. Only a node whose uplink has its own overlay address pays for that. Opening that
address fully would let a LAN's DHCP server expose the node's services.

## Retired ranges

They travel in the existing `Ranges` message, which an agent of 0.2.0 ignores beyond its own addresses. They are
routed into the tunnel and not to `unreachable`, because the node then asks for a peering, and that request is
the report. The node's log has the port. An event for each attempt would evict the event log.

A resolver in a retired range is either a node's old address, which must get no clear text, or the only way to the
controllers. The node cannot tell, so it asks. Queries can leave until the answer arrives.

## Connections that only receive

| option | verdict |
|---|---|
| abort every socket at the start | It ends connections that can resume, and misses containers |
| let the filter accept a server's segment without a flow | That delivers traffic that no rule allows |
| insert flows from the socket table | It has no sequence numbers, so a later reset would be ignored, and it never learns that the peer's end is gone |
| give the kernel a keepalive | Without sequence numbers, conntrack calls it invalid |
| give the kernel a SYN-ACK | Chosen. Conntrack passes it towards a client, and the kernel's ACK then resumes the flow or draws an exact reset |

A server in a container, or behind a firewall that drops invalid packets, gets no probe. It resumes with its client's next
segment, but after a cut-off it waits for its own timeout.

## systemd-resolved

With version 252 and a global `DNS=`, the earlier example sent the mesh's names to that server, and none resolved.
With the server and the domain on the interface, short and full names resolved, also after a restart of resolved.
