# A newcomer follows the guides

The tester was a model that had written none of Ceview. It read only the README, the changelog, `docs/` and `--help`, and then ran the guides' commands against
a release build of 0.5.0. Each machine was a network and mount namespace. It opened the source afterwards, to fix what it had found.

Not covered: systemd, the Debian packages, the web page, the phone apps, and any load. A TCP client that exchanged a line every 10 ms ran through most steps.

## What worked from the docs alone

| task | result |
|---|---|
| Three controllers, an inventory, a rule change and its rollback, a staged renumber, rotations, a backup and a restore | Done. Two connections lasted through all of it, with a longest gap of 12 ms. The restore guide's `policy apply` was refused without `--force` |
| A LAN device behind two gateways | Done. After a SIGKILL of the active gateway, a connection paused for 0.83 s |
| A `wg-quick` client, with a renumber and a new key | Done, once the machine had a `resolvconf`. The guide did not say that it needs one |
| The adoption of a wireguard-go hub and two sites | Done, with a longest gap of 0.42 s. The guide's agent command lacked `--data-dir`, and failed |
| `ceview reload` of five agents, two of them gateways | Done, with a longest gap of 15 ms. The new program was the same build |
| An agent behind `HTTPS_PROXY`, without a route or a resolver | Done |
| Flow records, and the filters of `audit` | Done, with two wrong answers, which are listed below |
| Replacing a controller and a node, `rotate-ca`, a relay, a part, a staged rule change, and the upgrade from 0.4.0 | Done |

## Blind diagnosis

A script drew one of 14 cases for each pair of `--tun` nodes, and printed only `ceview trace SRC DST 443`. The tester wrote its answers down before it opened the
script's record. It had written the script, so it knew the 14 cases, and no case was drawn twice in one of the two batches.

| case | right answers |
|---|---|
| a rule for another port; no listener; a listener on loopback | 1 of 1 each |
| a host firewall at the destination; one at the source; a route past the tunnel | 1 of 1 each |
| a stopped, a paused and a cut-off destination | 1 of 1 each |
| a missing rule | 1 of 1 |
| a blocked path; no fault | 2 of 2 each |
| an expired access grant | **0 of 2**: the output equalled that of a missing rule |

That is 14 of 16, and 11 of the 12 kinds of fault. A 17th round does not count. It was to leave the destination on an old generation, but dropped only the node's outbound
packets, so the node got the rule and the trace rightly said `reachable`. Repeated with the fault known, the trace said `silent`, and its table showed the missing generation.

## Bugs

| symptom | cause | fix and test |
|---|---|---|
| With a wrong proxy password, `doctor` said `no controller has a route`, and advised connecting the uplink | It looked for a route to the placeholder address of a name that only the proxy resolves | A path knows its HTTP proxy, and the remedy names that. `a_failure_behind_an_http_proxy_names_the_proxy_and_not_the_routes` |
| `audit --node NAME` did not show who added a WireGuard client or gave it a new key | Those commands are imports, whose entries had only counts | From state version 6, an entry names up to five nodes of each kind. All names would put a whole inventory into the replicated state. `audit_names_the_wireguard_client_that_was_added_or_got_a_new_key` |
| `doctor` on a `--tun` node left a flow record of a denied `udp:9` | The node took only the TCP probes from the packets before its filter | It takes the UDP probe too. A probe also waits until its capture is installed. `the_firewall_probes_of_doctor_leave_no_flow_record` |
| `trace` and `policy explain` did not mention an ended grant | They read only the active ones | A denial has a note on the grant that ended last. `the_nodes_end_a_grant_without_a_controller` |
| `node confirm-down` said that a reserved node `is cut off` | The text depended only on the name | It says `is confirmed down` for every node. `audit_filters_by_time_actor_and_node` |
| Two errors omitted the flow log's path, and the format of a time in `--since` | | `a_failed_append_names_the_file`, and the test above |

## Left as it is

- `ceview status` of a healthy new node shows `drops invalid_datagram=1`. The cause was not traced.
- A dry run counted a connection as `open` just after `curl` had closed it.
- Automatic addresses can end in `.0` or `.255` inside a /16. Those nodes worked.

## The docs against the program

Scripts compared each command and option in the docs with `--help`, each link with its target, and each identifier and file name with the tree. They found nothing that does
not exist. They cannot find a required option that an example omits. The options and settings of 0.4.0 all remain, and only `audit --limit` with a filter has another default.
The changelog lacked the new layout of `FILE.policy`, the unit's new capability, the formats of the relay, the reload and `NAME.usage`, and the relay frame `0x8b`.
