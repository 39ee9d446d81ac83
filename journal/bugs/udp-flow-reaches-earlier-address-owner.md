# A UDP flow reached an earlier owner of its address

**Found by** a model tester, who made an occasional failure of `renumber-and-back.toml` repeatable.

**Symptom.** Two nodes had one address in turn, and each had a flow on the same ports. When the address was retired for the second
time, the second flow's datagrams went to the first node.

**Cause.** Routing took the first former owner with a flow on those ports. While the address had no owner, the flow's source did
not have to match.

**Fix.** Routing compares the flows of every former owner and of the present one. It prefers a flow with the packet's source, then
one that the peer opened or that went on after the retirement, and among equals the one used last.

That cannot separate two inbound flows that look the same to the application, so the second is no longer admitted beside the
first. An open TCP connection stays, and the new one is refused. An old UDP flow is removed, and its sender moves it to the
addresses in use. Translating ports would keep both unchanged; it was not built, because the filter keys flows and ICMP quotes by
their ports. A first version also removed flows that their server tells apart by its own address, which lost datagrams needlessly.

**Tests.** `reused_addresses.rs` in `ceview-tunnel`. Its first four tests failed without the fix.

**Cost.** In such a collision, the old UDP flow loses one datagram and changes its source address. The new flow loses its first
datagram if the old one was used in the last 2 s. Each inbound packet takes one more lookup in a table that is usually empty.
