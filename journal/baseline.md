# The baseline

The baseline is commit `7894735`, the first on which `scenarios/two-thousand.toml` ran. It passed
on the first attempt. Later versions are measured against it, alternately and on the same machine.

```sh
git worktree add ../baseline 7894735
cd ../baseline && cargo run --release -- lab run scenarios/two-thousand.toml --report report.json
```

The scenario has 2,000 nodes with 100 offline, 3 controllers, 290 grants, 5,530 tunnels and about 10,800
probes a second.

## Figures

Three runs of a release build on one 32-vCPU virtual machine. Compilers kept its load average between
70 and 115 throughout, so the times are upper bounds and vary widely. Do not compare them with a run on
an idle machine: rebuild the commit and measure again.

| measure | run 1 | run 2 | run 3 |
|---|---|---|---|
| violations | 0 | 0 | 0 |
| forbidden probes sent; delivered | 26,271; 0 | 26,704; 0 | 26,338; 0 |
| rule change on every node, p99 over nodes: median of 12 changes | 37 ms | 49 ms | 35 ms |
| the same, worst change | 117 ms | 116 ms | 69 ms |
| until the API reports `enforced`, worst change | 162 ms | 191 ms | 261 ms |
| rule change during the rotation or renumber, worst p99 | 77 ms | 165 ms | 98 ms |
| rotation: every live node switched | 753 ms | 668 ms | 459 ms |
| renumber: every live node switched | 227 ms | 74 ms | 519 ms |
| longest gap; TCP resets | 232 ms; 0 | 247 ms; 0 | 159 ms; 0 |
| 100 gateways return: all current, with traffic | 2.8 s | 2.6 s | 2.9 s |
| enrollment | 1.4 s | 1.7 s | 1.3 s |
| peak memory of a controller | 200 MB | 235 MB | 233 MB |

## At 40,000 nodes

One run of `freight.toml` was started on this commit, under the same load, and stopped after
about 40 s. Enrollment took 9.8 s. 27 s later, 76,256 of about 112,000 allowed flows had still had no
reply. This commit's lab also resolves names more often than later ones (`journal/lab-traffic.md`), which
affects first contact.
