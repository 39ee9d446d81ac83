# A dry run named fewer pairs than its change ended

**Found by** the lab, in `freight-impact.toml` on a contended host: 99 of 100 pairs. The check printed nothing else, so `--max-ended` was suspected of undercounting.

**Reproduction.** A model developer ran the scenario at scale 0.04 on 4 shared cores, at a load average over 100, with a check that also prints the unknown counts.

| dry run | pairs named | pairs ended | nodes that did not report | unknown pairs |
|---|---|---|---|---|
| in the rotation | 3 | 4 | 542 | 875 |
| in the renumber | 1 | 4 | 1,101 | 2,842 |

**Cause.** Both ends of a pair missed the 600 ms for their reports. The dry run counts such a pair as unknown, and `--max-ended` then refuses any limit. No run, and no reading
of the survey, showed a missed pair without an unknown one. The original run's counts are lost, so its cause is inferred.

**Fix.** None to the product. The lab's check is as strict as before, and prints both counts.

**Test.** `limit_refuses_if_neither_end_of_a_live_pair_reports`.
