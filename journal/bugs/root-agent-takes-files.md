# An agent that root ran once locked the service out

**Found by** a model tester. After one run as root, the service's user could not open `nodes.redb`.

**Cause.** The agent replaces that file, its flow record and `seen-tokens` with new files, which belong to the process.

**Fix.** Root's replacement keeps the owner of the file that it replaces, as for the operator file. The directory's owner was rejected:
it would give the keys of a root agent to whoever owns its directory.

**Failed attempt.** A failed change of owner first failed the replacement. A model tester showed that root without `CAP_CHOWN` then erased no retired key.

**Limit.** A file stays root's if root is the first to create it, or lacks that capability.

**Tests.** `an_agent_of_root_takes_no_file_from_the_service`, `an_agent_of_root_replaces_its_store_without_cap_chown`.
