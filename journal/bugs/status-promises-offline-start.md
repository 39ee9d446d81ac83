# `status` promised an offline start that a reboot prevents

**Found by** a model tester, with real systemd.

**Symptom.** On a machine without a hardware identifier, `status` said `can start offline`. After a reboot without a controller, the node forwarded nothing.

**Cause.** Such a machine's instance ID derives from the boot ID, so each boot counts as a copy. The report knew only that the lease was on disk.

**Fix.** The report has `lacks_hardware_id`, and the text then says `no offline start after a reboot`. The agent compares its instance ID with that of the boot, so
this also holds after a reload. `site list` still shows only the setting.

**Test.** `only_an_id_without_a_hardware_identifier_is_limited_to_the_boot`.
