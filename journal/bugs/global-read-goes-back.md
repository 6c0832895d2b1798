# A request that outlasted a cutover read a newer global row than the next one

- Found by: the independent check of the documented limits.
- Symptom: a READ COMMITTED query string passed its guard before the seal, and its second statement read version 2 on the old cell. The next request read version 1 on the new one.
- Cause: the barrier makes the target as new as the source was at the seal, and the source goes on.
- Fix: on a cell with global tables, a router follows each later statement of a request, and each that calls an application's function, with `check_global_reads`.
  That refuses the transaction if the tenant has left and it has a lock on a global table. The router repeats the request on the owner if it can.
- Cost: one more statement after those. If such a request has streamed results across a cutover, it now ends with 40001.
- Rejected: terminating the holders of `export_reader` at the seal ends every long read of every exporting tenant. A guard before each statement misses a function's new snapshots.
- Tests: `global-tables/global-row-read-goes-back` and `global-row-read-in-function-goes-back`.

## Procedures

`CALL` and `DO` outside a transaction block can have committed when they end, so a refusal would be wrong.

- Fix: the router then checks the ownership. If the tenant has left, it withholds the response until the next owner's global tables are current. A mark in the router instead would not reach the client's next router.
- Cost: one round trip after each procedure on a cell with global tables. If that owner is not current within 5 s, the session ends with 08007, also if the procedure has read no global row.
- Test: `global-tables/global-row-read-in-procedure-goes-back`.

## A first statement that waits for a lock

A request's first statement is not checked if it calls no function, because that would fail every long export that joins a global table. Its snapshot is too new if the server stalls between the guard and it for the rest of the cutover, as behind a migration's lock.

- Fix: the procedure's wait, for each request whose tenant has a higher epoch on another cell at its end than its guard was given. The route tells that, so other requests pay no round trip.
- Cost: on a cell with global tables, a request that outlasts a whole cutover ends one synchronization later. If the new owner is not current within 5 s, as without a mover, its session ends with 08007, also after a long export that has read no global row. The independent check of this fix showed that (`sessions/read-across-cutover-ends-session-without-mover`, an expected failure). It was kept, since the old bug was a wrong answer, and the locks that tell which tables were read end with the statement.
- Test: `global-tables/global-row-read-after-lock-wait-goes-back`.

## Every statement is checked

That wait needed the router to know of the cutover, so a partitioned router still returned the newer row. It also ended the session of a long request that had read no global row, if the new owner could not follow its home.
Now `check_global_reads` follows every statement, in the same round trip, and the wait remains only for procedures. An export that joins a global table across a cutover therefore ends with 40001.

The primary's CPU time for a read by primary key, in µs, from the backends' `schedstat` around `pgbench -t 4000`. PostgreSQL 18, three alternating runs on three cores of a loaded machine:

| Check after the first statement | Prepared | Simple protocol |
|---|---|---|
| None | 20.2, 19.2, 22.4 | 47.2, 39.9, 39.7 |
| The function, always | 46.5, 48.4, 52.7 | 83.7, 100.2, 90.6 |
| **The function, unless the admission's generation is current** | 30.4, 27.4, 30.0 | 59.5, 71.5, 64.6 |

The generation changes before every seal, so the read guard's cached test serves here too. A simple query costs more, because it must be converted to the extended protocol to share its transaction with the check.
A test in `Bind` alone would be cheaper still, but it fails whenever any tenant's move changes the generation, and a statement that has sent results cannot be repeated.

## Still open

- A procedure's notices, and results that a client gets before its `Sync`, are not withheld.
- A direct connection has only the guards that its client sends.
