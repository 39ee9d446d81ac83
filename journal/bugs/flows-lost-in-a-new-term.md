# Flows of devices ended in a takeover, or in a new term of their own gateway

| found by | symptom | cause | fix | test |
|---|---|---|---|---|
| a model tester | The removal of a dead standby, or the end of an outage with a takeover, stopped each UDP stream under a one-way rule | The new term took its flows from a mirror, which nobody had refreshed or which was already used | It takes them from the running nodes | `a_udp_stream_survives_a_new_term_of_the_gateway_that_carries_it` |
| a known issue | Each takeover or new term reset TCP between two devices of the gateway | Both ends lost their record of who had opened it | The mirror and that export also have each device's newest 32 such connections | `connections_between_two_devices_survive_a_takeover_and_a_new_term_under_a_one_way_rule` |
| runs under load | A standby took over during a reload | No process sent beacons between the commit and the successor's first assignment | The predecessor repeats its last ones until the confirmation | `a_standby_does_not_take_over_from_a_gateway_whose_reload_is_slow` |

Each test failed before its fix. `a_takeover_resets_both_ends_of_a_connection_between_two_of_its_devices` now stops the mirror first, so that its connection is one that the standby lacks.

A gateway that restarts during an outage still causes a new term when the controllers return, because the other one cannot know who has copies. That now keeps the flows.

**Cost.** The mirror has up to 32 more flows for each device. A successor that hangs after its commit delays a takeover by up to 10 s, until its predecessor ends it.
