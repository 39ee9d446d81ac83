# A removed controller kept running, and root left unreadable files

**Found by.** A model tester, on real processes.

**Symptom.** After `retire-ca`, a removed controller never exited. `controller run` as root left a `log.tail` that the
service could not open.

**Cause.** Peers refuse its certificate, so they cannot tell it of the removal. Only `init`, `join` and `restore` set the
owner.

**Fix.** A controller exits if no peer answers and one refuses its authority, since a retirement waits for every
member. That also holds while it starts. Every new file gets the directory's owner.

**Test.** `a_removed_controller_exits_although_its_authority_is_retired` and `system_file_owner.rs`.

**Cost.** A member that starts on a disk from before the retirement exits too, so its own log names the cause and its API does not.

**Wrong guesses.** The first fix let a starting controller wait, because it cannot tell its removal from an old disk. The difference does
not matter: no peer accepts its certificate again in either case. `the_authority_rotates_while_a_node_and_a_controller_are_away` now
expects the exit, and still checks that operators refuse such a controller.
