# Promises of 0.6.0, compared with the list for 0.5.0

A model tester who wrote none of the fixes compiled this. The IDs are those of the testers' list for 0.5.0, which is not in this repository, or rules of `docs/protocol.md`. An unnamed promise stands. "Checked" means that the history runs compare clients' records with it. Durations are defaults.

## New

| area | promise | history runs |
|---|---|---|
| Staged changes (R38) | Both versions stay in force, each destination accepts exactly one, and the part takes no other change. | Checked, by node: advance, revert, abort, restore. The counts of ended connections are not |
| Timed revert (R38) | An unconfirmed change is aborted at its timeout, also across a failover. Confirming it needs force while a destination of a removed flow is offline. | Its traffic is checked. The timer and the refusal are not |
| Access grants (R39) | A grant ends at most 1% late, also without a controller, never queues, and is bound by the deny tests. | The expiry is checked, for UDP. That a grant opens its flow, its revocation, tests and clock steps are not |
| Sites (R36) | A same-site rule allows only pairs in one site, a move is a rule change, and such a rule allows nothing on an earlier agent. | Not checked |
| Reload (R40) | A new program takes over sessions, flows, connections and the lease. If it fails before its commit, the old one continues. | Gaps, resets and denied traffic are checked in two runs with controller faults. A failing program and node faults are not |
| Dedicated relays (R41) | A relay's failure costs under 2 s, and relayed traffic needs no controller. A relay can read, forge and acknowledge nothing. | Gaps under faults are checked. Hostile relays are not |
| Ephemeral nodes | One is removed on a clean stop or at the end of its lease (2 min), and delays no change for longer. | Not checked |
| Diagnosis | A trace names why a flow fails. Flow records delay no traffic, and report their own losses. Ordinary clients can verify the API's certificate. | Not checked |
| Scale | A mesh can have 500,000 nodes, with proxies and dedicated relays. It may not recover from an overload. | Not checked: the runs have tens of nodes |

## Changed

| area | change | history runs |
|---|---|---|
| Saving (S4, L6, C3, L5, L68, L69) | A retry is deduplicated for 24 h, instead of 20,000 writes. With one of three voters down, a second can restart cleanly, or crash within a boot, but not lose power. A single voter detects a lost last write. | Durability, order, retries and reads are checked, with power losses. The 24 h, saving with a voter down, and a single voter are not |
| Rules (F1, F2, F7, F12, L61) | Grants and both versions of a stage also allow traffic. A removal or replacement waits for offline peers even after a clean stop, and a gateway's for its clients' new files. | Denied traffic and completion are checked. The wait for clients' files is not |
| Reports (T2, T7, L48) | A complete change that adds a flow is in force on every live node without an error. A node that forwards without a controller is diagnosed with status 3, not 1. | Generations and waits are checked, though with the allowances of 0.5.0. The status is not |
| Edits (I8, I10, I14, ME4, ME6 to ME8, TP4, L88, L90) | Restoring what another operator removed needs a stated base. Limits and tests count all parts, queues, stages and grants. Starting queued changes needs their scopes. | Merges, limits and tests are checked as in 0.5.0. The new refusals and CSV input are not |
| Rotation, renumber, cut-off (K5, L39, L40, L78, L82) | A retired key's blocks are zeroed, and its refusal is signed. A full disk takes new keys and ranges. A renumber waits for a device that answers pings and lacks the new route. | Retirement, gaps and cut-offs are checked. Erasure, forgery and missing routes are not |
| Agents (AS2, AS4, A14, L66, L17) | A stop delivers a finished stream while it moves, with listed exceptions, instead of for 5 s. The packages close the ranges from boot. An exact copy takes no node whose original answers. | Stream contents, clear text and copies are checked. Slow stops and boots are not |
| Devices and clients (DV7, WG3, WG4, L84) | TCP between two devices survives a takeover, aliases survive a crash, and a replaced client key cannot be set again. | Gaps, receivers and retired keys are checked. Resets at a takeover are excused, and setting an old key is not tried |
| Adoption (AD3, AD6) | Filtering covers the whole old interface, so IPv6 and broadcasts end. A first start is refused if the host's firewall would change its verdicts. | IPv4 flows through an adoption are checked. These changes are not |
| Restore (C9) | Devices keep their identity, clients their key, and nodes their retirement from the old mesh. | Traffic after a restore is checked, with a lost stage step, rotation, client key and takeover |
| Upgrade (C15 to C17, C22) | The state version is 7, and 0.4.0 and 0.5.0 both interoperate. | Not checked |

## Withdrawn or weaker

- X9: in a fleet of over 256 nodes for each controller, a hostile proxy can delay a removal by 32 s instead of 5 s. Not checked.
- B4, F2: in a stage, only the destination refuses a flow, so a denied connection can time out (A7). Equal UDP ports pass denied datagrams with an earlier agent. Not checked.
- C7, C16: after finalizing, an earlier command line writes no backup. U2: a malformed final attempt gets 504, not 400 or 413. Neither is checked.
- DV5, WG8: with controllers 200 ms away, a takeover can pause traffic for 3.6 s. A group without a standby now waits for its cut-off gateway until that is removed. Not checked.

## The history runs

They ran on af3382ec, with the testers' own checkers, at load averages of up to 120. None found a bug in the product.

| runs | load | verdict |
|---|---|---|
| 17 with devices, a gateway pair, wireguard-go clients, an adoption, proxies and relays; 9 have a restore | 3.76 million deliveries, 753 faults, 1,936 writes | 16 passed. In one, the checker ignored that a retag inherits the rules of a skipped change; its 17 resets followed the cut-off of a gateway with an unwritable disk |
| 2 more, with reloads | 61 reloads | passed |
| operators and applications, with parts | one run and its repetition | The first **failed** with 29 gaps of up to 4.5 s and 14 slow refusals. The second passed. A lack of CPU time is likely, and was not proven |
| consensus with power losses, with 3 and 5 voters | 2,112 writes, 3,489 reads | passed, after the tester had corrected the script, which counted retags without an effect as saved. Nobody has reviewed that correction |

An earlier tester built the first of these checkers, and made each of its 22 checks fail on an altered record. Its 27 runs on bb19c530 had no violation.
