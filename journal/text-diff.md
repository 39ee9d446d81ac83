# Comparing policy texts

## Problem

Two libraries compared texts: `similar` for the operator's diff, with a timeout of 100 ms, and `imara-diff` for the patch
in the log, with no limit. Dry runs of two unrelated texts of 1.9 million comment lines, which a read-only token can send,
kept a controller from answering reads.

## Options

These were compared by argument, and only the last was built.

| option | objection |
|---|---|
| a timeout for both | the patch is computed in a crate that reads no clock, and the simulation needs the same result each time |
| one splice above a number of lines | two small edits at the ends of a large policy would store it whole, in a history of 32 MiB |
| longer tokens for long texts | after an insertion, the boundaries in generated text need never line up again |
| a limit on estimated work, and unique lines as anchors above it | built |

Myers' algorithm with the library's cut-off takes about n√n steps. Up to 100 million of those, nothing changes. Above, lines
that occur once in each text and keep their order split the texts, and the parts between them share the same limit. A part
beyond it is replaced whole. Both uses now share that comparison, and `similar` is gone.

On a loaded machine, one dry run of such a pair took 1.05 s from the command line. Four scattered edits in a policy of 300,000
lines give a patch of under 200 bytes.
