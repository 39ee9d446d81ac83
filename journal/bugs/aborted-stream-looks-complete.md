# An aborted stream looked complete, and a half-closed one was never reset

**Found by** a model tester.

**Symptom.** A service read an empty, complete stream from a proxy client that had aborted before the proxy's reply. A half-closed
connection survived a removal or its peer's stop.

**Cause.** The guard that resets the mesh connection existed only during the copy, so an earlier error closed it normally. The
copy noticed a failure only in a read or write, and does not read after the end of a stream.

**Fix.** The guard wraps each mesh connection from its connect or accept. Each direction also waits for its source to fail, while
its writer is behind and after its end.

**Tests.** `proxy_client_that_aborts_before_the_reply_resets_its_service` and `failure_resets_a_half_closed_connection` in
`applications.rs`, which failed without the fix.

**Cost.** A stalled reader gets the reset without the data that the agent still held for it.
