# A client's next file ended its connections

A model tester found it on release 0.5.0. After a renumber, the next file lacked the retired range, so an open connection hung and its data left unencrypted. A connection to an alias
ended too, because the gateway stopped translating an address once the file routed it.

**Fix.** A next file keeps the unreleased retired ranges that an earlier file routes. A new client gets none, because such a range may be its LAN. `DeviceMapping` records which
flows use an alias.

**Cost.** A UDP flow to an alias has a table entry. That table does not survive a restart, so afterwards a flow on an alias that the file no longer needs continues only if the client sends first.

**Tests.** `only_the_next_file_of_an_earlier_client_routes_a_retired_range`, `a_flow_keeps_its_alias_when_the_next_file_routes_its_peer` and
`the_next_file_keeps_the_connections_to_a_retired_address_and_to_an_alias`.
