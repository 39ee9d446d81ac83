# `controller backup -` wrote the authority's key to a file named `-`

**Found by** a model tester who followed the guides, with two smaller faults of the command line.

| symptom | cause | fix | test |
|---|---|---|---|
| `controller backup -` left the authority's private key in a file named `-`. `--write-config -` did so with a token or a client's key | `-` means standard input for the files that a command reads, but was an ordinary name for those that it writes | Every output file of the command line has one parser, which refuses `-` as a usage error | `a_hyphen_is_refused_as_an_output_file` |
| `controller backup FILE --stale` failed with `this route takes no query` | A backup is written to the audit log, and so needs a majority | The command refuses the option, and names the restore from a data directory | `a_stale_backup_is_refused_with_the_alternative` |
| `policy check` and `policy diff` advised `--if-match`, which neither has | They print the refusal of a dry run of `policy apply` | The advice names that command | `undeclared_file_of_a_part_does_not_replace_main` |
