# A backup left no audit entry, or replaced a device

A model tester found it on release 0.3.0. A download that repeated an earlier `Idempotency-Key` was not audited. `controller backup`
replaced a device, a FIFO or a link with a file that holds the authority's key.

**Cause.** The audit entry was idempotent, and the operation was not. The check of the path looked only at regular files.

**Fix.** Each attempt of an operation on controllers has its own entry, since a repeated key could also run a removal that had been refused.
The cost is a second entry when the client asks a second controller. The command refuses any existing path but a regular file.

**Test.** `a_backup_replaces_only_a_backup_and_each_download_is_audited`.
