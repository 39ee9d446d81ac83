# A removed controller kept running, and root left unreadable files

**Found by.** A model tester, on real processes.

**Symptom.** After `retire-ca`, a removed controller never exited. `controller run` as root left a `log.tail` that the
service could not open.

**Cause.** Peers refuse its certificate, so they cannot tell it of the removal. Only `init`, `join` and `restore` set the
owner.

**Fix.** A running controller exits if no peer answers and one refuses its authority, since a retirement waits for every
member. Every new file gets the directory's owner.

**Test.** `a_removed_controller_exits_although_its_authority_is_retired` and `system_file_owner.rs`.

**Cost.** None.

**Limits and rejected ideas.** One that starts after the retirement cannot tell that from an old disk, and waits with the TLS
error in its log.
