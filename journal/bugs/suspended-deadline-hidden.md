# An approval cut off nodes that were shown to have a day

**Found by** a model tester, on release 0.3.0.

**Symptom.** A renumber that awaited approval gave its offline nodes 24 h, and cut them off 10 s after `approve-retire`.

**Cause.** The API omitted a suspended deadline, so only the ends of the leases were shown.

**Fix.** A change has `suspended_deadline_unix_ms`, which the page and `change show` explain. `approve-retire`, its dry run and its
question warn of the nodes and the time.

**Tests.** `a_suspended_deadline_is_shown_and_the_approval_names_whom_it_cuts_off`, and the page's test of open changes.

**Cost.** One API field.
