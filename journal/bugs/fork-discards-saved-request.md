# A fork discarded a confirmed write without exiting

**Found by** a model tester, on real processes.

**Symptom.** An image of a sole voter confirmed an import. When the grown cluster reached it, it rejoined, and the import remained only in
`discarded.backup`. That took an operator named `controller`, or a restart after the import.

**Cause.** Internal requests were recognized by that name, and only the entries of the running process are searched. A compacted log had
hidden both, until [a fix](compacted-fork-exits-without-request.md) stopped counting compacted entries as requests.

**Fix.** That fix is reverted, and internal requests are recognized by their action. The token's hash would not do: audit entries and
requests before state version 5 have none.

**Tests.** `a_fork_exits_for_a_request_of_an_operator_named_controller` and `a_fork_with_a_compacted_request_exits_also_after_a_restart`.

**Cost.** A compacted fork exits although it has saved no request.

**Open.** A fork that has restarted since the request, and has not compacted its log since, still discards it.
`a_fork_exits_for_a_request_of_an_earlier_process` is expected to fail. Searching the whole log would also find the requests from before the
image was taken, so every image would exit. A fix has to search from the last entry that both histories share. It has not been tried, for lack of time.
