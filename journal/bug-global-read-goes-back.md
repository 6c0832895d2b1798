# A request that outlasted a cutover read a newer global row than the next one

- Found by: the independent check of the documented limits.
- Symptom: a READ COMMITTED query string passed its guard before the seal, and its second statement read version 2 on the old cell. The next request read version 1 on the new one.
- Cause: the barrier makes the target as new as the source was at the seal, and the source goes on.
- Fix: on a cell with global tables, a router follows each later statement of a request, and each that calls an application's function, with `check_global_reads`.
  That refuses the transaction if the tenant has left and it has a lock on a global table. The router repeats the request on the owner if it can.
- Cost: one more statement after those. If such a request has streamed results across a cutover, it now ends with 40001.
- Rejected: terminating the holders of `export_reader` at the seal ends every long read of every exporting tenant. A guard before each statement misses a function's new snapshots.
- Tests: `documented/global-row-read-goes-back` and `global-row-read-in-function-goes-back`.

## Procedures

`CALL` and `DO` outside a transaction block can have committed when they end, so a refusal would be wrong.

- Fix: the router then checks the ownership. If the tenant has left, it withholds the response until the next owner's global tables are current. A mark in the router instead would not reach the client's next router.
- Cost: one round trip after each procedure on a cell with global tables. If that owner is not current within 5 s, the session ends with 08007, also if the procedure has read no global row.
- Test: `documented/global-row-read-in-procedure-goes-back`.

## Still open

- A procedure's notices, and results that a client gets before its `Sync`, are not withheld.
- A direct connection has only the guards that its client sends.
- A request's first statement is not checked if it calls no function, because that would fail every long export that joins a global table. Its snapshot is too new only if the server stalls between the guard and it for the rest of the cutover.

`documented/global-row-read-after-lock-wait-goes-back` shows the last, with a migration's lock as the stall. A direct transaction with both documented checks is refused by the second.

Left to try: the same wait, which needs a round trip after every request. Or a check between `Bind` and `Execute`, which spares long exports, but has no position in a `Query` or a `COPY`.
