# Changing between the packages stops and disables the agent

Found by a model tester on release 0.5.0.

**Cause.** The two packages conflict, so installing one removes the other, and `prerm remove` disabled the unit.

**Fix.** If dpkg says that the removal is `in-favour` of another package, the agent keeps running, and the new package reloads it. A plain removal, which
apt can use instead, records in `/run` whether the unit was enabled and active. The next installation in that boot restores both.

**Cost.** A reinstallation in the same boot also starts the agent again. The script of 0.5.0 still disables it, so upgrade before changing the package.

**Test.** `a_change_of_package_leaves_the_agent_as_it_was` runs both scripts against a mock of systemctl. No real apt was run.
