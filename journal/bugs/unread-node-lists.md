# Unread node lists did not count against the API's memory budget

**Found by** a model tester, on release 0.5.0.

**Symptom.** 200 clients that stalled in a list of 40,000 nodes took a controller from 100 MB to 2.6 GB.

**Cause.** The list is encoded in parts and returned as a stream of them. The middleware took every stream for one that produces data
as the client reads.

**Fix.** A body with a `Content-Length` counts too. Each part holds the reservation, so nothing is copied. The only other stream is that
of the events.

The routes of traces and doctor runs read their bodies with the framework's limit of 2 MB, without a timeout or the budget. They now
use the reader of the other routes, which `malformed_requests_get_a_problem_and_change_nothing` tests.

**Cost.** A token's oldest unread list is closed when the budget is full, as with any other large response.

**Test.** `an_unread_page_counts_against_the_memory_budget`.
