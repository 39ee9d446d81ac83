# The clean shutdown of a clone released the original's lease

**Found by** a model tester, with a cloned ext4 image.

**Symptom.** The original reconnected and forwarded, but was listed as `offline` until its hourly renewal. After a correct
`confirm-down NAME~earlier`, deny-all was `complete` while the original still connected.

**Cause.** The clone had the newest lease epoch, so its release counted for the node. The original had no reason to renew.

**Fix.** At a release, and when a node with a released lease connects, the controller sends lease terms of zero seconds. Every
release renews a lease that has other terms. A process that is shutting down or has no lease ignores them.

**Rejected.** Undoing the release when another lock connects: every reboot does that, so a released lease would count again.
Renewing at each connection would cost a commit for each move.

**Test.** `a_process_renews_the_lease_that_its_copy_released`, which failed without the fix.

**Cost.** One message of a few bytes at a clean shutdown, and one at the next start.
