# `dry_run` in a body removed a controller

A model tester found it on release 0.3.0. `{"dry_run": true}` removed a controller or rotated the authority.

**Cause.** Three routes never read their body, and two request types accepted unknown fields.

**Fix.** They refuse a body or an unknown field, as the other writes do.

**Test.** `every_write_route_refuses_an_unknown_field` takes the routes from the OpenAPI document, and fails for one that it has no body for.
