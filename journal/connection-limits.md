# Limits on connections

## Idle connections locked operators out

The API accepted 512 connections and left the rest in the listen backlog. One that had finished its TLS
handshake kept its slot for 60 s without a token, and an event stream kept it for ever. So a port scanner
or a script that leaked connections could make a controller unreachable for `change abort`.

The options were compared by argument, and only the last was built:

| option | objection |
|---|---|
| a higher limit, or a shorter idle timeout | only changes the number or the rate of connections that it takes |
| refuse above a limit for each address | behind a load balancer all clients have one address |
| slots reserved for tokens | a token is known only after the handshake, which needs a slot first |
| evict the oldest connection | a leak closes every event stream, and a flood evicts an operator during the handshake |
| evict from the owner with the most connections | finding it takes a pass over 512 entries for each accept at the limit |

The owner is the token, or the client's address until a token has been shown. Clients without a token
cannot push those with one below half of the table, however many addresses they have. A minimum age
before eviction was considered and dropped: it caps the accept rate, so a fast flood fills the backlog
and the kernel drops the operator's SYN too.

What remains is a flood from the operator's own address that opens hundreds of connections within the
two round trips before the operator's token arrives. The client then tries again.

`an_operator_gets_through_any_number_of_idle_connections` holds 600 connections in each of six states,
from no handshake to a stalled request body. A write has to succeed each time, and an earlier event
stream has to deliver it. Version 0.1.0 fails it.

The same review found that node connections left 400 descriptors to Raft, storage and an API that could
take 512. They now leave 768, and the API takes at most a quarter of a low limit.

## Applications took the agent's descriptors

Proxies and forwards accepted until `accept` failed. An established control connection kept working,
which hid the fault. But when it closed, a waiting client took its descriptor during the backoff, and
the node could not dial again. With a limit of 128 and 256 waiting clients, a node of version 0.1.0 was
still offline 15 s after its controller had restarted.

| option | objection |
|---|---|
| keep a spare descriptor, and close it before each dial | another task can take it in between, and a dial with a host name needs several |
| stop accepting at a limit | clients hang in the backlog without an error, and `--expose` has no kernel listener |
| one budget for everything that applications open | built |

The budget is the limit less 64. It covers listeners, accepted connections, connections and UDP sessions
to exposed services, SOCKS5 associations, and clients of the status socket beyond eight. Host name lookups
for `--expose` take descriptors and blocking threads too, so at most eight run at once.

## One peer's share of an agent

One peer's 18,000 source ports filled the session table of an exposed UDP port, and kept every other peer out for
72 s after it had lost access. The descriptor budget had the same fault, for TCP too.

| option | result |
|---|---|
| a fixed limit for each peer | Too low for a node with one busy client, or too high for one with many |
| evict from the peer with the most | Fair at once, but it ends open flows, which P3 forbids |
| a peer may hold three times what is free | Chosen. It evicts nothing, and one type serves both limits. A lone peer gets 75%, and it takes seven greedy peers to fill 16,384 sessions |

## The memory of API bodies

A 32 MiB settings body took 5.5 GB, and 300 unread node lists 2.6 GB. Most routes now take 256 KiB. For the rest,
a semaphore of bytes was the first plan. A read-only token could have held all of it, by announcing a body or by
not reading, and so have stopped rule changes. The budget is therefore part of the connection table, counts only
bytes that exist, and evicts from the token that holds the most. These options were compared by reasoning.
