# The waits of one write added up to more than 5 s

**Found by** a review of the measurements at 2,000 writes/s, whose longest write took 10.9 s, and by a tester whose cut-off router returned 40001 after 8 s with `max_connections` 120.

**Cause.** The 5 s began at a request's first retry, and only some waits looked at them.

| Wait | Before | Now |
|---|---|---|
| For a pooled connection or a successful hand-over, before any retry | Up to 30 s each | Ends with the 5 s |
| For the first read of a cell's catalog | 3 s, not counted | Ends with them |
| For a hand-over's round trips after a refusal | 5 s each | Ends with them, and closes the backend |
| In the fence, of a write that a view hides | 5 s, and then 5 s in the router | Counts; later attempts wait in the router |
| For a route (3 s), a login check (2 s) or memory | Not counted | Counts |
| Holds, backoff, a replay, other waits for a freeze | Counted | Unchanged |

A write that has not been held or refused gets this limit from the announcement of an attempt until 30 s after its end, and on a router without controllers, which cannot know of an attempt.
Limiting every request was rejected: `--queue-timeout` exists so that an overload without a move delays requests and fails none.

**Cost.** Such a write now fails with 40001 where it could have succeeded after up to 30 s.

**Not bounded.** A statement's own run time on a saturated or hung cell: only a cancellation could end it, which the router cannot tell from that of a long statement. Of the measured stalls above 1 s, 43 of 46 coincided with autovacuum.
The rollback on a hung server, the check of a client's last backend, the replacement of a server process, the wait for memory (30 s), and a cell's waits for global rows or an absent parent (5 s each) keep their own timeouts.
The measurement was repeated [only on one machine](../cost-of-fixes.md#cutovers-at-2000-writess). Its failed requests are recorded only as 40001, except for one timeout of the client.

**Tests.** `TestWaitForAPooledConnectionEndsAtTheBufferTimeout`, `TestWaitInTheFenceCountsTowardsTheBufferTimeout`. The other rows have no test.

## Memory, global rows and absent parents

These three were bounded later, by the router's fixer.

| Order of the waits | Fix | Test |
|---|---|---|
| For memory, around a cutover | The wait ends with the 5 s. The router discards the message, and answers it with 40001. A FATAL error was rejected: a client that is still sending sees only a reset, and so an unknown outcome. | `TestWaitForMemoryEndsAtTheBufferTimeout` |
| In the router, then in the cell | The guard passes the time used as a negative `max_wait_ms`, which every released fence reads as 0. `get_wait_deadline` deducts it. | `TestNewOwnerLearnsHowLongAWriteHasWaited`, `TestWaitForAGlobalRowSharesTheLimitOfARouter` |
| For a freeze in the cell, then for a row | The second wait counts from the start of the statement. Doing so always would fail every long statement that needs a new global row. | `TestWaitForAGlobalRowSharesTheLimitOfAFreeze` |
| For a row, then in the router | On a cell with global tables, a write's refused attempt counts in full. | `TestRefusedAttemptOnACellWithGlobalTablesCountsTowardsTheBufferTimeout` |

The wait for the claims' lock uses the same deadline, and has no test.

**Cost.** On a cell with global tables, a statement that runs for 5 s before a freeze refuses its first write gets 40001 instead of a replay. A request that has waited 50 ms around a cutover gets the full guard. A large read also fails after 5 s without memory.

**No fix for a hung owner.** Once the write and its commit are sent, a server that hangs before the commit and one that hangs after it look the same. A retryable error at 5 s would then duplicate the write, so `--cell-timeout` ends it with 08007.
Sending the commit separately would only narrow that window, at a round trip for each write. `cutover/write-to-hung-source-exceeds-limit` shows it.

**A test that contradicted this limit.** `TestRoutersShareTheConnectionsOfACell` suspends a router while three controllers restart, and allowed no error. Under the race detector that once took an estimated 5.5 s, and a queued write got its 40001.
The test now accepts that error only from that router, for a write that spans its resumption and has used up the timeout. It also requires that router's rows to equal its acknowledgements in number.
The first replacement never ended that exemption, which its independent check found.
