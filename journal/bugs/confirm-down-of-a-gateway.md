# `confirm-down GATEWAY~earlier` said that no change completes

It was a known issue. The command prints the result of a dry run of one entry, and the gateway's devices were confirmed only by the next periodic check.

**Fix.** With state version 7, the entry of a confirmation also reconciles the gateways.

**Test.** `the_confirmation_of_a_gateways_earlier_instance_completes_a_removal_in_its_own_entry` failed without the fix.
