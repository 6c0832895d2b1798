# The router's own statements changed a transaction, or came too early

**Found by** the independent checks of clients. Two were regressions of earlier fixes.

| How it showed | Cause | Fix | Script in `clients/` |
|---|---|---|---|
| During a move, `LOCK b; SELECT` missed the commit that it had waited for. | The replay probe is a `SELECT`, and preceded the query string, so it took the snapshot. | It is in the string, directly before the guard. A replay of only `LOCK` has no final probe. | `replay-probe-takes-snapshot-before-lock` |
| `RESET work_mem; BEGIN ISOLATION LEVEL ...` failed. | The startup value was restored with `SELECT set_config`. | `SET` restores it, which takes no snapshot. | `reset-prevents-isolation-level` |
| `PREPARE TRANSACTION` outside a block prepared a transaction. | The writer's guard began an implicit block. | No guard, unless the transaction is explicit or has accessed data. | `prepare-outside-transaction-leaves-prepared-transaction` |
| A long request sent its `NOTIFY` to the old cell. | A guard earlier in the request excused the commit's. | A transaction that can notify is checked before every commit, also an implicit one. | `notification-of-long-request-reaches-old-cell` |
| A deferred trigger saw no tenant after `RESET ALL`. | Only the next query's guard assigned it again. | The router assigns it directly after the reset. | `reset-hides-tenant-from-deferred-trigger` |

**Cost,** not measured. One more statement, and no round trip, in a transaction that can notify. On a cell with an opaque trigger, that is every write.

**Rejected.** Testing only `isExplicit` for `PREPARE TRANSACTION`: PostgreSQL does prepare the implicit block of a query string. Counting `NOTIFY` as a write: a router that does not know of the move sends no writer's guard.

**Limit.** A startup value that is not ASCII, or is a list of libraries, is still restored by `set_config`, since no constant spells it under every encoding.
