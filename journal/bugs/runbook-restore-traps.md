# Three defects of the runbook's restore

**Found by.** A model tester, on real processes.

**Symptom.** It changed a node port of 443 to 7100, so no node returned. Its second use read the directory of the first.
After restoring a backup of one controller, nodes kept the lost list of controllers.

**Cause.** The default port was never compared with the source. `mv` nested the directory in the earlier one. An unchanged
description kept its old version.

**Fix.** `restore` refuses the default port for a host that nodes know with another, and a source with a nested data
directory. The runbook uses `mv -T`. The description has the new cluster's membership stamp, so its version rises.

**Test.** `a_restore_refuses_a_forgotten_node_port_and_a_source_with_a_nested_directory` and
`a_restore_raises_the_version_of_an_unchanged_list_of_controllers`.

**Cost.** Two new refusals.
