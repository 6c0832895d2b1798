# Independent check of connection shares, replays, error classes, restores and global tables

A tester that wrote none of this code read it for gaps, and tried them with its own Python clients on real processes with PostgreSQL 18.
The machine was shared, so nothing here is a timing.

## The promises

1. Every acknowledged write is on the owner exactly once, no refused one is, and no update is lost across a replay.
2. A guarded read never goes back, also of a global row.
3. A client sees only its own settings, role, tenant and `currval`, however few connections its router has.
4. A tenant's sequence issues no number twice. A cutover causes only retryable errors.
5. A sealed tenant recovers on a full server, and routers work without controllers.
6. A recurring error ends a move and an outage does not. Neither loses a write.
7. A global deletion runs its actions on every cell, or is refused.
8. No purge deletes the last copy, and `move restore` undoes no later write without a confirmation.
9. An aborted move leaves none of the tenant's rows to a resident.

## Faults

| Fault | Evidence | Outcome |
|---|---|---|
| Clients share a prepared statement. After an invalidation, the server converts its constants again, under the time zone of whoever runs it next. | Another tenant's `'1970-01-01'::timestamptz` was nine hours off. | An instance that has run under other settings becomes that client's own, if it has a constant with a digit. |
| The same in the cached plan of a PL/pgSQL function | The same | If a function has a date constant, a hand-over that follows or makes a change of `TimeZone` or `DateStyle` discards the plans. |
| `currval` on a cell with a cached sequence | A trigger, a default and a rule with SQL from data, and a compiled function, each ran on another client's state. | Opaque code counts as a reader, and `pg_depend` shows which of it a statement can call without naming it. |
| A mover died between the commit and the activation. | The old cell issued a number that the new one had issued. | See below. |
| A standby was cut off for a whole revert. | The revert committed, so a promotion would have served the tenant. | See below. |
| A statement that had passed its guard called `nextval` after the flip. | 17 errors 2200H in 21 flips | The router repeats it, or reports 40001: none in the later runs. |
| XX000, `new multixact has more than one updating member` | See below. | The same treatment. No test forces this error through a router. |
| One batch had a user's deletion and another user's new email address. A second `SET NULL` on a row checks all of its foreign keys, while the replaced user was absent. | The replica failed with 23503 on every retry. | Fixed by the author of global tables |
| `SET NULL` violated a CHECK constraint on a replica only. | 23514 on every retry | The same |
| A user was deleted and inserted again in replica role on the home, which ran no cascade. | The replica deleted its tenant's rows. | The same |
| A global deletion cascaded to an imported parent, whose children had no foreign key. | A child that the tenant then deleted was on the owner. After an abort, a resident that took the parent's key read it. | The reproducer passes since a global deletion skips an importing copy. For a row of a `reference` table, the fence now [records the parent's key](removed-edges.md#cascades). |
| The owner was restored to a time before the tenant arrived. Reconciliation read no `foreign` rows. | `cell list` said `ok` while the tenant was refused. No row was lost. | It also checks the moved tenants that a cell does not list. |

### Sequences

[standalone-sequences.md](standalone-sequences.md) rejected exhausting them with the seal, because `setval` cannot be rolled back and every path that unseals would have to restore them.
Both are solvable. `ALTER SEQUENCE` gives a sequence new storage, so a later `setval` of that transaction is rolled back with it, and all paths unseal through one function.
The positions are saved in the same transaction. The mover no longer holds a transaction from the seal to the activation. The step's commit now waits for a synchronous standby; it was not timed.

### The standby

A promoted server cannot tell a partition from its primary's death, so the check must precede the seal. Every running standby in the source's DSN must confirm that it has received the WAL
up to `permit_seal`. Its own `pg_stat_wal_receiver` is not enough, since that says `streaming` until a timeout.

A host that refuses connections is not awaited. If it starts again, it either replays the permission or has no commit of its lifetime, and then [counts as restored](restored-cells.md).
The price: a machine that is powered off is as silent as one that is cut off, so it delays cutovers out of its cell until it returns or leaves the DSN.
That included the old primary after a failover, which `TestMoveSurvivesASourceHostThatDiesWhileTheSlotIsCreated` showed. The coordinator therefore stores which hosts were a primary when they last answered, and those are not awaited.
A lease on the standby would avoid that, but needs clocks and heartbeats, and was not built. A firewall that rejects connections to a running standby remains an assumption.

### The multixact

Stock PostgreSQL 18.6 raises it without Cellshift. 24 `pgbench` clients ran `UPDATE` and `ROLLBACK` on one row, or `SELECT FOR KEY SHARE`, and at least ten failed within 25 s.
The probable cause is that an aborting updater is marked as aborted before it leaves the process array, so the next one does not wait for it and yet keeps it as a member.
A seal provokes that, because the fence refuses writes that have changed their row. The statement is not applied. A direct client still gets XX000.

## What held

| Check | Extent |
|---|---|
| Promises 1 to 4 and 7, with 78 clients on two routers and cells of 90 connections: read-modify-write transactions under row locks, advisory locks, REPEATABLE READ and SERIALIZABLE; moves, reverts, automatic purges and a new cell; killed and suspended processes, crashes, synchronous failovers and full servers | Four runs: 133 flips, 83 faults, 236,945 operations, no violation |
| The same clients on the code before these fixes | 21 flips. It showed only the 2200H, so these runs are weak evidence for the other faults. |
| The mover killed after the seal, or after the commit, and clients then take every free connection | Writes resumed within 1 s, and none was lost. |
| A router that has missed the flip, and no controller | 2,000 reads of 100 clients, none stale |
| The target down, or its table locked, for 50 s | The move waited, and then finished. |
| 42501 or 53100 from a trigger on the target; 42501 in a reverse job | The move failed after 31 s, and a new one succeeded. The revert was complete. No disk was really full. |
| `--auto-purge` while the owner is down, or restored to before the move, to `ready`, or to after the flip | The old copy stayed. |
| `move restore` of 548 lost rows, with a failpoint that kills the mover at its commit | All returned, and a newer row stayed. A deleted one returned only with `--confirm`. |
| `cellshift.tenant` in random savepoints, chains, pipelines, procedures and failing commits, while the tenant changes | 33,000 requests and 71 flips |
| Links that change by MERGE, an upsert, a trigger, a view, a cursor, `SET DEFAULT`, `SET NULL`, swapped keys and a global deletion, against generated and deferred links | 146 interleavings in each of eight moves. They found only the orphans above. |

## Left as it is

- A tenant whose owner has lost the move stays refused although its old copy is complete. `move status` suggests `move revert`, which waits without end.
- A move that waits for a lock on the target shows no reason in `waiting_for`.
- `currval` can still leak for 3 s after the first opaque code is created outside the router, and if `EXECUTE` takes only a function's name from data.

## The changed tests

All three are as strict as before.

- `TestStatusNamesUnguardedWriters` waits until the target has the last write, and keeps every assertion. The race that it avoids is the documented UPDATE of no row.
- `TestDanglingRowCommitsAfterAClaimInProgress` disables the idle timeout of its own lock, and still requires that both writes block, one is refused and the other commits.
- The 60 s timeout applies only to the administrator's login on the shared server, which no test stops.
