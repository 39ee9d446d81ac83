# A takeover by an earlier agent ended a device's same-site flows

**Found by** a model tester, on unreleased code.

**Symptom.** A same-site rule for a device was accepted while its standby gateway ran 0.5.0. After a takeover, the flow was denied.

**Cause.** The check read only the device's release, which is that of its active gateway.

**Fix.** It reads the standbys too. An access grant warns of such a standby.

**Test.** `a_rule_with_sites_is_refused_for_a_device_whose_standby_would_deny_it`.
