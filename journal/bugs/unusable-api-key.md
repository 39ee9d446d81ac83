# A P-521 key for the API stopped a controller's start

A model tester supplied an API certificate with a P-521 key, which ring cannot use, and the controller exited at its start. A
running controller ignores such a renewal, so the failure could first show after a power loss, on every controller at once.

The start now treats any unusable content as it treats a [mismatched pair](mismatched-api-certificate.md): it serves the authority's
certificate, and logs a warning, which names the supported key types. P-521 stays unsupported. A file that cannot be read still
stops the start.

Test: `a_controller_with_an_unsupported_key_serves_the_issued_certificate`. The fix has no cost.
