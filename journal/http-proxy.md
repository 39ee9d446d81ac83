# Connections through an HTTP proxy

## Problem

Some networks have no exit but an HTTP proxy, and usually no resolver for outside names either. A node dials its controllers by name, but knows its relays
by socket address.

## Design

`HttpProxyPlatform` wraps the `Platform` through which a node opens every socket. So control sessions, relays, a proxy node's uplinks and `doctor` all use
the proxy, and the dialer has no second case. hyper-util parses `HTTPS_PROXY` and `NO_PROXY`.

| question | choice | rejected |
|---|---|---|
| What does `CONNECT` name? | The host name from which the address was resolved, because a proxy's rules are written for names | The address |
| The name does not resolve locally | It gets a placeholder address in 240.0.0.0/8, derived from the name. A peer that does not know the published relay address already tries all of its own | Names in the relay protocol, which 0.4.0 cannot read |
| The proxy refuses | The dial fails, with the proxy's status | A direct attempt, which hides a wrong password and bypasses what the operator configured |

None of the rejected options was built. Operator commands and controllers do not use a proxy.
