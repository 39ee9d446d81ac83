# Admitting nodes after faults

## The questions for real machines

One machine cannot answer these: 40,000 full agents on lossy links need all of its cores, and 500,000 need 70 machines.

1. Why are trucks late in `rotations-with-outages.toml` and `changes-with-controller-faults.toml`, and why does a lost region take 5 s? One run of each,
   with a log of every dial, needs 46 machines of 8 cores.
2. Where does the time of the slowest rule change in `freight-500000-faults.toml` go, and what is that run's verdict? It needs 101 machines.
3. Do the same runs meet their targets with the changes below, does the enrollment of 500,000 agents survive them, and does `small-sites-300000.toml` pass? They need the same machines.
