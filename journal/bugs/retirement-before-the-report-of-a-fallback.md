# The old mesh was retired while a pair still needed it

- **Found by** a model tester, in 5 of 14 runs with default settings. Two spokes had no direct path and no common relay.
- **Cause.** The gate took 2 s (`drain`) without a report as proof that every tunnel works. A node noticed a fallback only at its next scan, every 3 s,
  and only if a packet had arrived since the switch.
- **Fix.** The proof is now positive (`data_plane/fallbacks.rs`). At a switch, each end counts every peer with an open flow and no session, reports that before its
  acknowledgement, and probes the tunnel until a message arrives. A pair that starts later counts after 1 s without a tunnel, and is reported at once.
  Without that second, the first packets of a large fleet would hold the retirement forever.
- **Cost.** An adoption with traffic takes up to 3 s longer, because the end of a fallback waits for the next scan. A pair of two 0.5.0 agents keeps the race.
- **Test.** `pair_with_an_open_flow_is_reported_from_its_switch_until_its_tunnel_works` in `ceview-tunnel`.
