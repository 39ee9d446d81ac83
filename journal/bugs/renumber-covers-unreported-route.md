# A renumber took over a route that the node had not reported

A model tester found it on release 0.3.0. The route was beyond the first 64, in another table, or had `congctl`.

**Cause.** The report was truncated silently, only the main table was read, and a route that the library could not parse was skipped.

**Fix.** The agent reads every table, and each attribute by itself if the whole fails. Omitted routes become at most 16 intervals, split at the widest
gaps, in the same 4 KiB. They cover first addresses only, or a route to 10.0.0.0/8 would refuse every range inside it.

At first the intervals took the places of dependencies, and covered only routes. A model tester then got a renumber onto a connected subnet accepted.

**Cost.** With over 64 routes, a range in a narrow gap between two can be refused needlessly.

**Test.** `a_range_that_covers_a_route_is_refused_in_any_table_and_among_many_routes`.
