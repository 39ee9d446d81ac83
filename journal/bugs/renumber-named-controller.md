# A renumber assigned the address of a controller that has a host name

A model tester found that with `--host one.example.com`, a plan could give a node the controller's IP address. The state machine
cannot resolve names, so it knew only literal addresses and those that `--tun` nodes had reported.

The controller that takes the request now resolves the names, and checks the plan against the results. Debian resolves a machine's
own name to loopback; the controller then adds its source address towards another controller or a node. `apply` is unchanged.

Test: `a_renumber_assigns_no_address_of_a_named_controller`. A first version needed no root, because it used the name
`0x64400001`, which `init` refuses.

Cost: each renumber waits for the lookups, for up to 6 s. A name that does not resolve causes a warning. The lookups have the
controller's view of DNS, and a dry run's list of collisions does not include their results.
