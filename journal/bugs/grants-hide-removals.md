# Access grants hid removals from warnings, limits and the web page

**Found by** a model tester, on unreleased code.

| symptom | cause | fix | test |
|---|---|---|---|
| A quarantine retag, or a removal of over 256 rules, did not warn of a grant that kept its flow open | The warning read only the first 256 removed rules | It reads all of them, and errs toward a warning past its limit on work. A retag names each grant that still selects a node from which it takes a selector | `a_retag_and_a_large_removal_warn_of_a_grant_that_keeps_their_flow_open` |
| `--max-ended 0` removed a rule in use, and the connection was reset when a grant expired | A grant counted as cover | A rule change is also judged without the grants | `the_removal_of_a_rule_ends_a_connection_that_a_grant_allows_for_a_time` |
| Impact and Usage kept their result after the end of a grant or a stage | Their cache key had neither | It has both | the browser test `usage follows the end of a stage, and the start of an access grant` |
| An unconfirmed change had "Flows that it would open", a step showed "3 of 1 passed", a grant blamed 0.4.0 for any earlier agent, and a part's rollback was checked as `main` | Each ignored stages, or the version's part | Each reads them | the same test, for the first |
