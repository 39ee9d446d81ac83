# The heaviest token's upload evicted another token's download

A model tester found it on release 0.3.0. Two uploads of 12 MiB from a read-only token ended an admin's node list.

**Cause.** Every unread response could be evicted, whoever asked.

**Fix.** A response yields only to its own token, or to one that holds less.

**Test.** `the_token_that_holds_the_most_evicts_no_response_of_another`.
