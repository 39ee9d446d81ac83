# Holds, reverts and the approval of a renumber

## Problem

In release 0.2.0 a listener held its node only while the node's latest report showed it. After a reboot the agent reports before
the database starts, so the node switched and its name no longer reached the database. An abort ignored listeners altogether, a stage
could be undone only by aborting everything, and `approve-retire` said nothing of the clients that it broke.

The options were compared by argument. Only the chosen ones were built.

## Who remembers a stopped service

| option | verdict |
|---|---|
| The agent, on its disk | Lost with a full, read-only or replaced disk |
| A delay after each boot | No delay fits every service |
| The renumber's replicated state | Chosen. It ends with the renumber, and `change show` reads the same data as the gate |

Absence now proves nothing, so a report has to show the service on the other address. It lists sockets with their addresses, which
also makes it independent of the renumber's direction. Three things followed.

- A socket on `[::]` accepts IPv4 unless it is IPv6-only. 0.2.0 could ignore such sockets; now they have to end a hold.
- UDP clients look like servers. Those on the wildcard address do not trigger a report, and UDP ports from 32768 on are not remembered.
- An agent of 0.2.0 cannot show a service on both addresses. Remembering its services would block the runbook, so it keeps the old rule.

## Holding an abort

An abort changes every target address and the policy's literals in one generation (R10).

| option | verdict |
|---|---|
| Leave a held node in a reversed `Accepting` step | It would send from its new address to peers that may never have learned it |
| A new step in `Addresses` | Agents of 0.2.0 cannot decode it |
| Save the abort, and publish it when the holds end | The proposer translates the policies (R23), and they can change meanwhile |
| Refuse it, and name the services | Chosen. `change revert` moves everything else back at once, and `--node` overrides one node |

After the abort, such a service holds the retirement of its new address.

## Reverts

A revert is a wave back to `Accepting`, which every agent already understands. One gate had to change: an abort does not wait for
unswitched nodes, but a reverted node may not have applied its revert. Without `Gate::RevertedNodes` the model check finds two nodes that
share no addresses.

## What `--max-ended` counts

Open flows survive the retirement, but a pool that was configured with an old address breaks at its next reconnect, and nothing tells it from
one that uses a name. A node that has not reported may hide anything. Both count, because a false refusal costs less than an outage.
