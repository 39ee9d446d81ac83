# A removed UDP flow continued under a rule for the other direction

**Found by** a model tester.

**Symptom.** After the removal was complete, a client still reached a server that kept sending to it, if another rule let the
server reach the client's ports.

**Cause.** The server's next datagram reopened the revoked flow in its own direction. The client's datagrams then passed as
replies.

**Fix.** A flow that is reopened against its first direction has no replies, until a rule allows the first direction again or the
flow has been idle for 3 minutes. Equal ports, as in NTP, and protocols without ports keep their replies: neither end is the
client there, and the flow would have continued if the other end had sent first.

**Tests.** `revoked_datagrams_do_not_pass_as_replies_to_their_server` in `ceview-tunnel`, which failed without the fix.

**Cost.** Two services that query each other on one pair of different ports look the same as that client and server. If the rule
of the one that sent first is removed, its answers stop too.
