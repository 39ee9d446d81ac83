# An agent that root ran once locked the service out

**Found by** a model tester. After one run as root, the service's user could not open `nodes.redb`.

**Cause.** The agent replaces that file, its flow record and `seen-tokens` with new files, which belong to the process.

**Fix.** Root's replacement keeps the owner of the file that it replaces, as for the operator file. The directory's owner was rejected:
it would give the keys of a root agent to whoever owns its directory.

**Limit.** A file that root is the first to create stays root's.

**Test.** `an_agent_of_root_takes_no_file_from_the_service`.
