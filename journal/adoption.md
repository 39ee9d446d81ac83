# Adopting a running mesh

## Problem

A model tester imported a wireguard-go mesh and started `--tun` on one server. The server lost every unmigrated machine at once, because the
agent routes and firewalls the whole range. There was no way onto Ceview without an outage or a manual renumber.

The options below were compared by argument. Only the chosen ones were built.

## The path through the old mesh

| option | verdict |
|---|---|
| `throw` routes for unmigrated machines, and the policy as nftables rules | A second filter in a second language, with a kernel update for each rule change and each switch. At the switch, Ceview's filter would know no open connection, and would have to read conntrack, which many hubs do not run |
| redirect the old interface into a second TUN device with `tc` | One filter, but another device, another module, and state that outlives the agent |
| packet sockets on the old interface | Chosen. A socket for all protocols sees a packet before `tc` ingress and nftables drop it, and sends without a route. So the existing isolation stays whole, and a stopped agent fails closed |

With one filter for both paths, a switch changes one branch in the send path. No flow moves, and the two ends can be on different paths.

The cost is that old traffic crosses the agent, with one system call for each outbound packet, and stops with it.

A hub needs three exceptions, all for packets that enter and leave by the old interface: a routing rule and two firewall rules. They end at the
retirement.

## Who is at an address

The filter needs the tags of a machine that has no agent.

| option | verdict |
|---|---|
| a real peering with the reserved node | Every gate assumes that both ends of a peering have keys, leases and acknowledgements |
| the whole inventory on every node | It grows with the square of the fleet, and breaks R2 |
| a record on request, in a table of its own | Chosen. The node asks as it does for a peering, and gets a peer without a key. Retags reach it in their own generation. At the enrollment, a peering replaces it in place |

A machine that enrolls is assumed to be on the old mesh until it forwards without that. Otherwise its peers would leave the working path
between its enrollment and its first report, and for good if its agent then failed to start.

## The switch

The first plan gated each pair's switch on both ends having acknowledged their peering. That is state for each pair, and still breaks a pair whose
tunnel cannot be set up. A switched pair now sends on the old mesh whenever its tunnel has no session. The first packet starts the handshake, so
a switch loses nothing. The receiver reports a peer that keeps falling back, and that holds the retirement, which is the only step that could break it.

The state machine keeps bitmaps of the state that each node has and should have. Advance, revert and abort change only the second, and one
function moves at most 8,192 nodes in each entry. The model check fails without any one of the four gates.

The first version missed a peer that had not acknowledged the drop of an idle peering. It got no switch, and kept sending on the old mesh after the
retirement. A wave now also waits for those drops. With the nodes' first reports inside the search, the staged configuration had 843,000 states and took
195 s, so they are part of the set-up.

## Observing

A dry run needs the flows of the old mesh, including those between machines that no rule relates. So an observing node keeps a table by address,
and asks for records in the background. That table later gives the filter each flow's initiator.

A connection that is older than the first agent has no record anywhere. Resetting it, as everywhere else, would end every connection at the
start of an adoption. It is the one place where a listener decides a direction, and only on the start that creates the interface. The old mesh
allowed both directions, so an error opens nothing that was closed, and it shows in the dry run. `TCP_INFO` could tell the two ends apart,
because only an active open counts its SYN in `bytes_acked`, but that needs a consistent sample of a busy socket, and was not built.

## Results

A hub and two spokes behind NAT, on wireguard-go, moved to Ceview under four TCP streams with an echo every 2 ms. In nine runs of a test build on an
overloaded machine, eight of them at once, the longest gap was 0.3 to 0.8 s. The rule change, rotation and renumber that followed had at most 0.07 s.

One TCP stream between the spokes, in one run of each step on that machine (`iperf3`, each direction):

| step | Mbit/s |
|---|---|
| before any agent | 573, 581 |
| one spoke observes | 440, 534 |
| that spoke filters | 447, 537 |
| the hub has an agent too | 383, 416 |
| both spokes have switched, and no longer use the hub | 3,730, 3,440 |

The first dry run listed an `icmp` flow from the hub that no program had opened. A hub sends redirects for what it forwards on the same interface, so
the report now has only echo requests.

## Gates and reports with offline nodes

At first only peerings counted in R8, so a rule change was `complete` while an offline node still passed the removed flow to an unenrolled machine.
Waiting for every lagging holder of a record would have held changes that remove nothing from it. The search for open flows now lists these pairs like
peerings, and a pair with an end that never enrolled is behind while its other end is. That test reads the node, not the pair, so the flow stays open
if the machine is removed meanwhile. If it enrolls and no rule relates the two any more, the pair becomes a dropped peering, for which a revocation waits.
The retirement likewise completed without an offline node, and now waits for its lease.

A model that tested the guide found that the dry run reported the state in each node's record, also for nodes that were offline, stopped or revoked. The
controllers cannot know what such a machine filters, so it is listed as `unknown`.

## The first start

Running UDP programs got `EPERM` and then `EACCES` for about 80 ms. The firewall was installed before the routes, and the range was prohibited until the
node had stored it. Both protect a range that no program has used yet. On an old mesh the range is in use, so its routes now come first and are never prohibited.

## What remains

- `ceview0` has an MTU of 1,280, and WireGuard's default is 1,420. Keeping the larger one while a node uses the old mesh would only move the failure to the switch.
- Kernel WireGuard and Tailscale are untested.
