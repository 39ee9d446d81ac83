# A connection was refused beside a translated one with the same ports

**Found by** a model developer, with seed 579 of the translation model. It was not run on real processes.

**Symptom.** A connection from the new address of an aborted renumber is still open, and the server sees it under the client's old
address. In the next renumber, the client dials from that old address with the same two ports. The model expects a translation to
the client's other address. The connection is reset instead. The earlier connection holds the addresses that it dialed.

**Cause.** A third connection with those ports had just been refused on that other address. Like any closed connection, it held its
addresses for 3 s, so the translation found no free pair.

**Fix.** A connection whose SYN got a reset holds no addresses. It has no FIN to answer. Seeds 0 to 4,999 of the model then passed.

**Cost.** None.

**Test.** `a_connection_opens_beside_a_translated_one_with_the_same_ports` and `a_refused_connection_leaves_its_source_to_a_translation`
fail without the fix.
