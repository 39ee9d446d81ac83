# The old process of a reload took a port of the new one

**Found by** a model tester.

**Symptom.** A SOCKS5 association in the old process received the replies of a UDP flow of the new process, whose client got none.

**Cause.** The successor avoided the ports that its predecessor used, but the predecessor kept selecting ports and knew none of the successor's.

**Fix.** At the export, the old process limits itself to spare ports, which it claims along with its flows. Telling it the successor's ports would
have left a race. A failed reload lifts the limit.

**Cost.** The old process has 256 ports for later flows, and one more for each client, up to 4,096. A successor of an earlier build reserves them too.

**Test.** `stacks_on_one_link_select_no_common_port_while_one_is_restricted`.
