# Answering operators within a second

All runs had 40,000 nodes, 20,000 rules and five controllers on one 32-core machine. Other work kept its
load average at 30 to 190, so the worst cases are pessimistic and noisy.

## Dry runs

One earlier run of `benchmarks/operator_latency.py` had a call of 1,046 ms, and did not record which. In a
repeat, the slowest were the dry run of a renumber during a rotation (920 ms), and that of a policy with an
inventory (763 ms).

We suspected the text and flow diffs. A profile of the policy's dry run put 43% in `get_progress` instead.
No node of the copied state has acknowledged the change, so it listed an open flow for each of 778,000
directed peerings, twice, and the preview then kept those between offline nodes. It now asks only for
those. The flow diff runs beside the simulated change, and the copy is freed after the response.

| median on the idle mesh, ms | 0.1.0, one run | now, three runs |
|---|---|---|
| `policy apply --inventory --dry-run` | 739 | 264, 326, 339 |
| `renumber --dry-run` | 508 | 256, 457, 430 |
| slowest single call, also during a rotation | 920 | 640, 922, 586 |

The 922 ms is a renumber's dry run during a rotation. Four fifths of such a dry run is the state machine's
own code on the copy, and during a rotation it first waits for the replica's backlog. Two shortcuts were
not taken. A separate estimate could disagree with the real change. Computing the preview before the
replica has caught up could name the wrong stragglers.

## Reads behind long entries

`benchmarks/operator_storm.py` repeats status commands and the web page's requests during a rotation and
after a restart of every controller. At 10,000 nodes nothing took over 137 ms. At 40,000 the overview took
1,510 ms, and even the page's static file took 1,090 ms.

The log showed entries that took 270-360 ms to apply, sometimes back to back. A read could wait for
several of them:

- for each of the three times that it took the state lock: to check the token, to check it again after the
  majority's answer, and to copy the state. It now takes the lock once;
- behind other requests that blocked both API threads on that lock. A blocked request now gives its thread's
  other work away;
- behind the previous request for a read index, which also held its turn while the replica caught up.

The three were changed together. Alternating runs:

| worst case during the rotation, ms | before | after |
|---|---|---|
| the static file | 374, 573, 373 | 39, 52, 21 |
| any request | 805, 1,241, 682 | 1,055, 565, 652 |

What remains is the backlog itself, which a linearizable read has to wait for. `--stale` skips it.
Publishing a copy of the state after every entry would avoid the lock, but each entry would then copy
what it changes, on the path of a rule change. That was not built.
