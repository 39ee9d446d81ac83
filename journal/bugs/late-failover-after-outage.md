# An outage lengthened a node's timeouts for as long as updates arrived

**Found by** seed 15065271 of the simulation, on release 0.4.0.

**Symptom.** A node lost the route to its controller, and lacked a rule change after 5 s.

**Cause.** A 3.4 s outage had raised its round-trip estimate from 96 ms to 543 ms. Only heartbeats are samples, and updates replace heartbeats, so 14 s later the
estimate was still 457 ms. The timeout has four round trips in it, and had grown by 1.4 s.

**Fix.** A sample enters the lasting estimate only as far as the next sample confirms it. After an outlier, one heartbeat is sent even if updates arrive.
Rising samples give the same estimate as before, so a link that really is slow still gets its longer timeout.

**Test.** `an_outage_lengthens_the_timeout_only_until_the_next_heartbeat_which_updates_do_not_replace`. The seed passes too, which proves little: any added message shifts its random numbers.
