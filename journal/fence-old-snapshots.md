# How an old snapshot learns that the tenant has moved

## Problem

A REPEATABLE READ or SERIALIZABLE transaction reads the ownership row as of its snapshot. After a
seal it still sees itself as the owner. The guard has to work in read-only transactions and on
standbys, and must not fail a transaction because a move starts, a freeze is released or a
neighbour moves.

## Options

These were reasoned about; only the chosen one was built.

| Option | Why not |
|---|---|
| `SELECT ... FOR SHARE` on the ownership row | Not allowed in a read-only transaction or on a standby. Fails on every change of the row, including the start of a move. Creates multixacts on a hot row. |
| Wait out every older snapshot when the export starts | A report that runs for hours delays the move, and safety would depend on recognizing `pg_dump` by its name. |
| Cache the result per transaction in a setting | An application can set it, and a rollback to a savepoint has to reset it together with the lock. |
| Read the row's `xmax`, and ask `pg_xact_status` whether it committed | Chosen. |

## Design

A committed `xmax` says that a newer version exists, not what it holds. So each question has its own row:

- `ownership` changes with every state. If it is replaced, the writer assumes `exporting`: it locks and logs, which is always harmless.
- `seal_counter` changes only with a seal. If it is replaced, the transaction is refused.
- `move_counter` has 128 buckets, for a snapshot in which the tenant has no row, and for one that needs the list of exporting tenants.
- `lease` has everything that changes for other reasons.

The start of an export then waits only for transactions that have locked a table for writing,
and for snapshots older than the tenant's registration.

Two spurious refusals remain, both retryable: a transaction that spans a seal which is later undone,
and a sign-up whose key shares a bucket with a tenant that starts to move during its transaction.

## Traps

- A row lock also sets `xmax`, and so does an UPDATE that has waited for another. Changes of state
  are serialized by advisory locks instead, and an `xmax` below the snapshot's xmin counts as a lock.
- `pg_visible_in_snapshot` cannot make that distinction on a standby, whose snapshots list no running xids.
- The timeline was first read with `pg_walfile_name('0/1')`. That function is IMMUTABLE, so the planner
  evaluated it in an untaken CASE branch, and `check_owner` failed on every standby for an exporting tenant.
  The failover test found it. The argument is now volatile.
- The AFTER triggers of a cascaded change run at trigger depth 1, like those of a direct one. Only a
  WHEN clause sees the depth, hence the separate `cellshift_cascade` trigger.
- A deferred trigger on an application's table makes a later ALTER TABLE in the same transaction fail.
  The check of an orphan at commit therefore hangs on a row in `cellshift.pending_orphan`.
- Permitting a neighbour's cascade into an importing copy can delete a row that was already verified.
  It is recorded, and the drain cannot be recorded until the mover has verified again.

## An ancestor that has changed tenant

The independent check lost a write whose snapshot preceded the transfer of a parent, which preceded the move. The fence found the previous tenant.

Only a snapshot that `move_counter` shows to be older than a move checks its ancestors. The mover advances that counter again after the unlogged writers have
ended, because a snapshot can also follow the export's start and precede such a writer's commit.

| Question | Option | Result |
|---|---|---|
| Has the ancestor changed? | `is_replaced(xmax)` | Not built. In an application's table `xmax` is often a foreign key's lock, or a multixact. |
| | `currtid2` | Not built. It misses a deleted row whose key was used again. |
| | `FOR SHARE SKIP LOCKED` in a subtransaction that is rolled back | Chosen. It raises a serialization failure exactly then, and never waits. |
| What then? | Refuse | Not built. Any update of an ancestor would fail a neighbour because a move has begun. |
| | Lock and log for every exporting tenant | Chosen. Only after a seal is the write refused. |

A READ COMMITTED writer that overlaps an unlogged transfer cannot be detected in this way: the transfer is in progress, and looks like a lock. Each such
writer can extend the transfer by one level, so the start of an export waits once per level, and stops when a level has no writer. A tree gets four waits.
