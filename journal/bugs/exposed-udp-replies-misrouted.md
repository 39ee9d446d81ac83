# Replies of an exposed UDP port went to the next owner of the client's address

**Found by** a model tester.

**Symptom.** After both ends had moved, the replies reached another node. If the server had the client's retired address, they
were lost.

**Cause.** The forward replied from the address in use, so the reply did not match its flow. With equal source and destination,
the stack delivered it to itself.

**Fix.** A session is one flow, identified by both addresses, and replies from the address that its client dialed. It ends when
the filter ends the flow, so a next owner with the same port does not inherit its socket.

**Tests.** `flows_keep_their_source_and_their_replies_when_the_server_takes_the_clients_address`, which failed without the fix.

**Cost.** `Datagram` has a new field, `destination`. A client that changes to the server's new address gets a new session.
