# Unguarded sessions: not fixed

**Found by** the independent check of the documented limits. Without a router or `check_owner`, a read returns the old copy, an `UPDATE` of a purged row succeeds with 0 rows, a `SKIP LOCKED` worker finds the same fenced row for ever, and `nextval` fails with `2200H`.

**Cause.** Such a session names no tenant. The fence learns one only from a row that a statement changes.

## A statement that finds no row

After the purge, or for a row that the new owner has created, take `UPDATE proj SET n = 1 WHERE id = 99`. A stale client of the departed tenant sends it, and so does a resident whose row 99 is gone. The bytes, the role and the cell's state are the same,
so the cell gives both the same result. Either the stale client gets `UPDATE 0`, or the resident gets an error that no retry cures, on every cell that any tenant has ever left. The same holds for a `SELECT`.
Keeping the purged keys does not help with new rows, and a statement trigger cannot see the condition.

The error was tried on PostgreSQL 18, as a statement trigger that raises `40001` if its transition table is empty:

| Statement | Result |
|---|---|
| The stale client's `UPDATE` | Refused |
| The same with one resident's row among its keys | Accepted, so the bug remains |
| A resident's compare-and-swap that loses | Refused |
| A resident's upsert that inserts | Refused |
| A resident's `DELETE` whose cascade finds no child | Refused |

The last two could be exempted. The compare-and-swap cannot. Refusing every unguarded `UPDATE` and `DELETE` is complete, and stops each resident that connects directly.
Ending the connections that are older than the seal was rejected, because the client reconnects to the same address with the same result.

## A read of the old copy

Row security is the only hook on a read of a table. The application usually owns its tables, so it must be forced. Tried on the same table:

| Policy | Result |
|---|---|
| Raises `40001` for a fenced row | A resident's `WHERE path LIKE '%c'` fails too, because the policy runs before every condition that is not leakproof. A missing row raises nothing. |
| Hides the row | The stale client reads no row, which is still older than its write. This does let a queue worker proceed, and is `hide_unowned`. |
| Any | The owner's `COPY FROM` and `pg_dump` fail. `WHERE lower(path) = 'c'` changes from an index scan to a scan of all 100,000 rows. |

So no policy can be a default. A trigger cannot make a worker skip a row either, since it fires after the worker has chosen it.

Row locks were tried for the worker: a prepared transaction held `FOR KEY SHARE` on the copy's row. `FOR UPDATE SKIP LOCKED` then skipped it, but `FOR NO KEY UPDATE` did not, and a stronger lock would stop the replication's updates.
A `DELETE`, as a round runs it, waited for the lock, and vacuum kept a later dead row, as it would in the whole database until the purge. It was not kept.

## `nextval` on the old cell

The old cell's sequence must fail, or it would repeat the new owner's numbers. `nextval` has no hook, and fails while the row is computed, before any row trigger. A sequence can be made to fail by its limit (`2200H`), a privilege (`42501`),
a lock (`55P03`) or its absence (`42P01`), and none is `40001`. A statement trigger fires early enough, but has no tenant. Routers translate the error, and the [direct recipe](../../docs/direct-connections.md) calls `check_owner` after any error.

**Tests,** which are marked as expected to fail, under test/bugs/documented: `direct-write-without-match-*`, `unguarded-reads-*`, `skip-locked-worker-*`, `direct-nextval-after-flip-*`.
