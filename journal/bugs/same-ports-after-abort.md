# A connection was refused beside a translated one with the same ports

**Found by** a model developer, with seed 579 of the translation model. **Open.** No fix was tried, and it was not run on real processes.

**Symptom.** A connection from the new address of an aborted renumber is still open, and the server sees it under the client's old
address. In the next renumber, the client dials from that old address with the same two ports. The model expects a translation to
the client's other address. The connection is reset instead. The earlier connection holds the addresses that it dialed.

**Test.** `a_connection_opens_beside_a_translated_one_with_the_same_ports` is expected to fail.
