# A static agent under 10 MB

## Problem

The one binary had 37 MB stripped, needed glibc 2.34, and contained the lab's means to bypass a node's filter. Trucks have small disks and metered links.

## One crate or two

A second crate would need the command line's output, exit and option modules as a library, and would give the program a second name. A Cargo feature
keeps `ceview agent` and the unit files as they are. Only the controller, the lab and the checker are optional dependencies, which is enough to turn
`egress-bypass` off. The linker drops the rest of the operator's code.

## Size

Static x86-64 with glibc, stripped, with link-time optimization. The source grew between the rows.

| step | MB |
|---|---|
| optimized for speed | 14.3 |
| `opt-level = "s"`, except the packet path and the C libraries | 11.5 |
| AWS-LC optimized for size too, which drops 0.7 MB of AES for AVX-512 that nothing calls | 10.2 |
| `opt-level = "z"` | 9.9 |
| no unwind tables, and identical functions folded | 9.0 |
| the same, with the source of 0.6.0 | 10.01 |
| packed relocations, which need glibc 2.36 on the build machine | 9.6 |

`-C force-unwind-tables=no` left 1.1 MB of tables, so a linker script discards them. The aarch64 build has 6.9 MB. The armv7 build had 9.7 MB when it was
last made, with the settings of the first row. What these settings cost in throughput and in handshakes is not measured.

## ARM

No standard library for ARM could be installed, so both builds compiled it from its source. Under `qemu-user` each enrolled, and pinged a peer before
and after a rotation and a renumber. musl was not tried.

## An abort on every error

CI printed `Aborted` for a `ping` that preceded the agent's start, and its retry loop hid that. With `RUST_BACKTRACE=1`, each `anyhow::Error` captures a
backtrace, and libgcc aborts if its own frame has no unwind table. So any error ended the agent-only binary on a machine with that variable, in a running agent too.

Keeping only libgcc's tables failed: lld discarded them whatever the `EXCLUDE_FILE` pattern. The link now replaces `_Unwind_Backtrace` with a function that reports
no frame, and the size is unchanged. `tools/check-agent-binary` sets the variable, provokes an error, and accepts only status 1.
