# After a long cut-off, open UDP flows went to the next owner of their peer's address

**Found by** a model tester.

**Symptom.** A node was cut off for 190 s while its applications kept sending. Meanwhile another node got its peer's old address. After
the resync, SOCKS5, `--expose`, `connect_udp` and `--tun` flows arrived at that node.

**Cause.** A datagram that cannot be sent renews its flow's entry. The refusal that follows a peer's cut-off notice did not, so the entry
expired after 180 s.

**Fix.** That refusal renews the entry too.

**Test.** `flow_that_sends_after_a_cut_off_notice_keeps_its_peer`.

**Cost.** None.
