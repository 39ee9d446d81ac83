# A `--tun` agent with a resolver in the range never reached its controller

**Found by** a model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| With an emptied data directory, the lookup of the controller timed out for good | The filters of the previous run admit DNS responses only to its random port, and are rewritten once the node has a view | The next run reads the port from either filter, and binds it again | `an_empty_data_directory_enrolls_behind_the_filters_of_the_previous_run` |
| After a restart, a machine whose resolver was on the old mesh got no lease, and so passed nothing on that mesh | The resolver needs a lease, and the controllers' last addresses were only in memory | They are stored in `host-addresses.json`, and used if a resolver in the range does not answer outside the tunnel | `a_restart_needs_no_resolver_that_is_only_reachable_through_the_mesh` |
| A renumber over the resolver in `--dns-upstream` completed, and the next restart found no controller | Only the `resolv.conf` files named resolvers | The upstreams are reported from state version 6 on, and are asked outside the tunnel too | `a_renumber_over_the_upstream_resolver_is_refused` |

The first and third tests failed before the fixes. The second did so already where it waits for the new file, and the tester's script failed for the stated reason. A port that is derived from the interface's name
would make the queries easier to spoof. A routing rule that recorded the port worked, but changed with each reload, which has to leave the rules alone.

**Cost.** A write whenever a name's addresses change. The stored addresses apply only after the system's resolver has timed out. They do not help if every controller has moved
during the stop, and the old port does not if another program has taken it. `remove-tun` repairs the latter.
