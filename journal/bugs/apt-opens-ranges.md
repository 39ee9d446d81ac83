# Changing the package with apt sent clear text

**Found by** a model tester, with real apt and systemd.

**Symptom.** During `apt install` of the other package, about 60 datagrams for a peer reached the default gateway in clear text.

**Cause.** apt runs a plain `prerm remove`, without `in-favour`, and that ran `remove-tun`. The ranges were open until the new package had started the agent.

**Fix.** Under apt, `prerm` leaves that to a transient unit. It waits until apt has released its lock, and removes the interface only if no package has installed the program again.
Its standard input keeps the deleted program, so nothing is copied.

Removing the interface only at a purge would leave the machine without its ranges, and without an old mesh, after `apt remove` has deleted the program that opens them.

**Cost.** After `apt remove`, the ranges open up to 0.2 s after apt ends, or when a longer-running frontend releases the lock. If apt fails between the two packages, that is
a removal too, and opens them.

A second model tester found two faults in that unit. It also waited for an apt that followed at once, and it deleted the interface of an agent that a script had started from a
plain binary meanwhile. It now waits only for the first holder of the lock, and keeps an interface that has a carrier. An agent that attaches between that test and the removal still exits.

**Tests.** `prerm_under_apt_removes_no_interface_itself` and `the_deferred_removal_waits_for_one_apt_and_keeps_the_interface_of_a_running_agent`. The tester's script, with real apt and systemd, then captured no datagram. After `apt remove`, the machine had no
interface, rule or table left.
