# The command line trusts the answers of a controller of another release

Both were found by model testers.

## A write exits with status 1 and is saved

**Symptom.** In a rolling upgrade, the upgraded controller's answer to `policy apply --max-opened` was late. The command asked one of 0.4.0, which
refused the unknown parameter. The command exited with 1, and the first attempt was saved.

**Cause.** Controllers took a malformed request for one that no controller can accept, and refused a final attempt without committing that. This
holds only within one release.

**Fix.** Only a committed refusal is final, and it has the header `Ceview-Committed-Refusal`. A controller answers any other refusal of a final attempt
with 504. Earlier releases mark nothing, so the client takes their 400 and 413 as uncommitted.

**Cost.** While one controller is silent, a malformed write exits with 3 after the timeout, and so does an invalid policy at a controller of an earlier release.

**Tests.** `a_write_that_one_controller_cannot_parse_is_in_doubt_while_another_is_silent`, `every_write_route_refuses_an_unknown_field`.

## `confirm-down --site` confirms every node

**Symptom.** Controllers of 0.4.0 and 0.5.0 ignored `site`, so the list had every node. A comparison of the OpenAPI documents showed the same for
`device`, `version`, the audit filters, and `part` on five routes of 0.4.0. Writes refuse every unknown parameter and field.

**Fix.** Each response names the controller's release. If that differs from its own, the client checks the parameters of a read against that controller's
OpenAPI document. A table in the client would need an entry for each new parameter. Checking the returned items, as `audit` did, works only for filters.

**Cost.** One more request, of up to 200 KB, for a command with a query parameter while the releases differ.

**Test.** `a_filter_that_the_controllers_lack_is_refused`.
