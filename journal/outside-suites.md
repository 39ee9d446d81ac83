# The outside test suites

The first sections are about 0.5.0, and [the last](#against-060) about 0.6.0.

Model testers wrote two black-box suites that are not in this repository: 105 acceptance cases and 461 regression cases. Both ran on b43efc37, on
32 cores with a load average of 110 to 380 from other work. 102 and 455 passed unchanged.

## Tests that a new default contradicts

Each original ends with a set-up error, so it gives no verdict. The adapted copies keep their assertions, and pass.

| test | reason | adaptation |
|---|---|---|
| `test_read_before_restore_permits_no_overwrite` | After a restore, a rule change queues until the lost nodes are confirmed down | The applies have `--overlap`. A read into a pipe no longer sets a base, which would make the test vacuous. So it also reads into a file, shows that this base permits an edit before the restore, and expects a refusal after it |
| `test_apply_is_refused_after_history_is_trimmed`, both cases | A read into a pipe no longer permits the second operator's first overwrite | That apply has `--if-match`. The apply under test has no option |
| `test_copy_of_a_machine_does_not_acknowledge_for_the_original[trigger]` | The copy shared the original's directory, on which a second agent does not start | The copy runs on a copy of the whole ext4 image, which also has the inodes of the files |
| `test_api_certificate_passes_strict_verification`, from 1bc222d7 on | A client without a server name gets the certificate for the controller's IP address, which the narrow root excludes | It verifies both certificates with `-x509_strict`, each against its own anchor, and also their names |

A second model read these adaptations. It found two cases that they drop: a copy with the same directory inode and new file inodes, and a client without a server name that trusts
only the narrow root. The second no longer works, and is in the changelog.

## Other failures

| test | first run | second run |
|---|---|---|
| `test_powered_off_machine_in_controllers_subnet_stalls_no_relay[trigger]` | Set-up: one of 15 clients did not forward in time | Passed |
| `test_deadline_cuts_off_no_majority_without_approval[control]` | Set-up: 400 nodes were not live in time | Passed |
| `test_download_from_tun_node_resumes_after_reader_pause[trigger]` | One of 300 connections had a gap of 2.1 s | Passed |
| `test_large_group_grant_has_bounded_memory[applied]` | 3,000 nodes did not apply 9,000 rules within 40 s | Passed |
| `test_overdue_changes_leave_the_controller_idle` | Set-up: the control measurement came after the first deadline | Passed |

The first three ran again on the same binary, at a load average of about 110. The last two ran on a later build, on 16 cores at a high priority.
A lack of CPU time is the likely cause of the failures, but is not proven.

## The long scenarios

Four of the eight in `scenarios/faults/long/` passed at once; `hub-relay-failover` had 16 cores at a high priority. The others failed at a load average of 200 to 270:

| scenario | failure | second run |
|---|---|---|
| `day-waiting` | Two gaps of 2.02 s | Passed at a high priority |
| `day-unattended`, `day-overlap` | Gaps of up to 147 s, and 797 and 360 violations of P5 | Passed at a high priority |
| `controllers-down-ten-minutes` | 55 gaps of some seconds, when the controllers restarted | Passed at a load average of 120 |

In the failed `day-unattended`, the nodes' process got 54 s of CPU time. It used 99 s for the same traffic in `day-waiting`. The P5 examples that the report lists
are probes that were sent 18 s before their delivery, and whose sender had applied the removal meanwhile. They probably waited in the starved receiver's socket, for
longer than the checker allows.

## Against 0.6.0

On af3382ec, 104 of 105 acceptance cases and 794 of 799 regression cases passed unchanged, in one run each. The acceptance failure is the API certificate above. The other five end in their set-up, so they give no verdict.

| test | reason |
|---|---|
| `test_diff_of_a_part_opens_no_flow_across_a_renumber_that_main_has_forgotten`, both cases | It applies a text without `"part"` that may belong to another part, which is now refused |
| `test_client_is_marked_if_a_removed_gateway_has_the_key_of_its_next_file`, both cases | It waits for `complete` of a gateway's removal, which now waits for the clients' new files |
| `test_rotation_completes_after_deadline_despite_full_disk[trigger]` | It expects an error from a full disk, on which an agent now has a reserve |

The same commit passed the 41 large model checks, with 36.8 million states. Of 100,000 new simulation seeds, [two failed](bugs/probe-after-an-outage.md). Of 3,000 each with access grants, sites, parts and stages,
[one failed](bugs/stage-waits-for-an-unnamed-instance.md). Another 100,000 on bb19c530 had [one failure](bugs/second-reboot-waits-for-a-second-probe.md), which is fixed.

A clean clone of bb19c530 ran the README's two commands on 2 cores without root. The demo passed after 18 minutes, most of them its build. Of 2,311 tests, [one failed](bugs/entry-count-on-two-cores.md).
