# `--write-config` destroyed secrets and working files

A model tester found it on release 0.5.0. It overwrote an operator's token, truncated a client's file before a request that was then refused, and after a lost response advised deleting
the only copy of a valid key. `set-key` also called the current key new, and a file could have a name or an endpoint that no client can use.

**Cause.** The command looked only for a `PrivateKey` line, and always wrote its incomplete file first.

**Fix.** It tells a missing, an incomplete, a complete and a foreign file apart. It refuses a foreign one, writes a complete one only after the request has succeeded, and
continues with the key of an incomplete one.

**Cost.** A new key no longer replaces a complete file that has no private key.

**Tests.** `client_files` in the operator tests.
