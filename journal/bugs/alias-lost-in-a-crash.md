# A client's alias or its use was lost in a restart or a takeover

| found by | symptom | cause | fix | test |
|---|---|---|---|---|
| a known issue | An alias from the last 2 s before a crash could go to another node | Aliases were stored once a second | The DNS answer, and each packet from a new alias, waits until the disk and each responsive standby have it | `a_client_learns_an_alias_only_once_a_restart_or_a_standby_would_know_it` |
| a model tester | After the client's next file, a restart reset a connection that used an alias | Only memory said which flows keep their alias, so the client saw the peer's own address | The record has those flows | `a_connection_keeps_its_alias_through_the_next_file_and_a_restart` |

Both tests failed before the fixes. No successor can derive such an alias: a /10 has more addresses than there are aliases, and it does not know who the peers were.

**Cost.** The first contact with each address that the client's file does not route waits for one write and one poll of the standby. A standby that has been silent for 1 s is not awaited, as for [a new key](../client-key-retirement.md#the-first-handshake).

## A hung disk

At first each alias waited up to 5 s for the disk, and a model tester measured that delay at each first contact on a frozen file system. The timeout now belongs to the write: once that has
taken 1.5 s, no alias waits for it. The same script measures 1.55 s for the first peer and 0.03 s for the second. The test is `a_hung_disk_delays_only_the_first_new_alias`, which failed before the fix.

A gateway without a working disk or a standby can either stop its clients' new contacts, or assign aliases that a crash loses. It does the latter, which is a known issue.

No design avoids both. The successor's inputs are the same whichever addresses the client has resolved since the last write. A range can have more addresses than there are aliases, so
some alias is the answer for two addresses, and the successor cannot know which one the client means. Aliases that are reserved on disk in advance would only move the limit: the gateway
has to stop the client when they are used up. After a crash they would also lead nowhere, whereas today the successor derives the alias of each peer that has no collision. That was not built.
