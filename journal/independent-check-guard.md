# Independent check of the cached read guard

A model that had not written the code compared the router's changes since 9b8e172 with `docs/router.md` and `docs/guarantees.md`.
It read the code, wrote a test for each suspicion, ran that on the unchanged code with PostgreSQL 18, and then fixed the cause.

## Promises checked

1. A router with an old route reads nothing from the old cell, also in an open transaction.
2. The end of an admission is invisible: the router repeats the request. Neighbours get no error.
3. A transaction that has only read commits after the flip, and `BEGIN READ ONLY` runs during the freeze.
4. A request that reaches the target early waits, and does not fail before 5 s.
5. A read that is repeated on the target has no effect, has the client's role, and delays nobody.
6. Latency reports are advisory, and cannot stop a move.

## Findings

No stale read was found. Each of these was reproduced, and has a test in `internal/router`.

| Promise | What a client got | Cause | Fix |
|---|---|---|---|
| 2 | FATAL 08006 and the loss of its advisory lock, when any tenant of its bucket began a move | After a failed bound guard, the router found the lock that a function had taken earlier, and closed the backend as after a partial run | Nothing has run then, so the backend is kept |
| 2 | 40001 `a move has started`, for a pipeline that ends with `CALL` | The `CALL` made the request unrepeatable before the guard's result had arrived | The router first reads that result |
| 2 | XX000 `cache lookup failed for type` in every transaction for the test's two minutes, after a cell was removed and added while the router was cut off | Prepared guards have a parameter of the dropped domain | The schema's OID is in the digest that replaces backends. Errors remain possible until the next read of the catalog, within 3 s |
| 3 | 40001 at `COMMIT` after `SELECT n AS update` | The scanner took it for a locking read, and `check_commit` took the router's advisory lock for the application's | That lock is ignored. A `READ ONLY` transaction no longer takes it |
| 4 | A wait of 40 ms in the cell, whatever its `statement_timeout` (reproduced on the SQL function only) | The wait had moved from the router into the guard | No wait in the cell with a timeout of up to 200 ms |
| 5 | A second run of the volatile functions of views and policies | Only the query's text was checked | The names in `EXPLAIN (VERBOSE)` are checked too |
| 5 | A read under `SET LOCAL ROLE` ran as the login role, and without `cellshift.tenant` | Only session settings were carried | A transaction that has changed a setting is not sampled, and the tenant is assigned |
| 5 | A neighbour got the pool's only backend after it had run the reads (the test took 10 s, and takes 2 s now) | A batch of 64 reads of up to 500 ms kept a pooled backend | One connection outside the pool |

The separate connection also removes two faults that came from reading only: a hand-over does not look for a function's `PREPARE` after a replay, and
the router buffered 100 rows of any size. Yielding the pooled backend to waiters was considered, and would have left the first.

The cost: an application that runs `SET LOCAL` in every transaction warms no cache, and each repeated read is planned twice. The warming's gain was not measured again.

## Not fixed

- The target logs the text of a repeated read that fails or times out, with its literals. Only a superuser can set `log_min_error_statement`. Bound parameters are kept out.
- A `STABLE` function or an operator that hides an external effect runs twice, and a role that a function has assigned may not apply to a repeated read.
- While a freeze waits its 100 ms for locking reads, a new one takes the write lock, and delays the freeze as a writer does. This comes from reading.

## What held

`TestCutOffRoutersServeNoStaleReadWhileAdmissionsEnd` runs 19 kinds of transaction from eight clients of three tenants through two routers without controllers,
revokes all admissions every 20 ms, and moves one tenant. Every value must be at least the highest that any client had seen, and the final counters must equal the acknowledged writes.
It passes on 15 and 18, also with the router binary of 0e62bd1 against the new fence (four runs each).

| Mutation | Detected by that test | Otherwise |
|---|---|---|
| `admitted_export` ignores the state | 3 of 6 runs | |
| No domain on the later rounds' parameter | 0 of 6: it needs a transaction that spans the whole move | `TestAdmissionEndsWithTheOwnership` fails |

The folded guards and `announce_cutover` landed during the check, after the runs above. The test now also runs during the export, with and without the announcement,
and passes. Reading found no way for an admission that rests on a generation to survive an announcement: a lease's generation never returns to an announced one.

The throttle's controller ran 400 seeds of 2,000 windows with empty, denormal, huge and negative counts and an hour of standby lag. Its budget was always a number
between 1/32 and 16, and the worst seed's mean was 0.22, or 7 MB/s.

These were checked by reading and by the existing tests only:

- The interval between a commit's visibility and its invalidation. The export holds the lease lock until after its invalidations, and a seal needs that lock.
- Standbys and failover. No admission is stored for a standby, and none outlives its connection.
- `Route.minimum_epoch` after a void, a rollback and a restore.

## Changed tests

| Test | Verdict |
|---|---|
| `TestRandomSessionsEqualDirectConnections` | As strict. Without `WaitForWriters`, a transaction that raised 15 to 26 before the export committed between the copy and the seal, and the next read gave 15. With it, the move waited and the read gave 26. The test's mover was wrong |
| `TestRelativeTimeConstantIsNotShared` | Stricter on sharing, in both directions. It repeats when the constant changes, so it would miss a router that parses again only sometimes |
| `long_transactions_test.go` | The same assertions, with the new three samples and 400 ms |
| `test/cli/monitoring_test.go` | Exempts one gauge, which `test/move/throttle_test.go` reads |
| `test/faults/clock_test.go` | The same jumps, and it still checks the offset. The server's processes now jump together, where libfaketime's cache let them differ briefly |
| `test/fieldfailures/assignment_faults_test.go` | Only the order of the cleanup has changed |
