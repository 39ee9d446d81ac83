# A scan of the machine's links paused `--tun` traffic

**Found by** a model tester, as a lead: traffic paused for 2.6 to 5 s while many network namespaces were created.

**Cause.** Each refresh of the interface dumped the links, and each link's `tc` filters, between two packets. Those dumps wait for the
kernel's RTNL lock.

**Fix.** Another thread makes the dumps before each refresh. A change after that scan causes a notification, and so another refresh.

**Test.** `a_slow_scan_of_the_links_delays_no_packet` (root) delays each such dump by 3 s. Without the fix, its gap was 9 s. The tester's
load was not rerun, because it slows every other program on the machine.

**Cost.** None measured. Writes of addresses, routes and filters still take the lock between two packets, because they precede an
acknowledgement. The dumps of addresses, routes and rules also stay there.
