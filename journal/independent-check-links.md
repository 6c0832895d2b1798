# Independent check of links, chunks, failover, restoration and global tables

A tester that wrote none of this code read it for gaps, and then tried each gap on real processes with PostgreSQL 18. Its clients recorded what was acknowledged,
and compared that with the owner's rows by their own copy of the tenancy rule. The machine was overloaded, so nothing here is a timing.

## The promises

1. Every acknowledged write, and so every deletion, is on the owner exactly once, also while links change.
2. At most one cell accepts a tenant's writes, also after a failover.
3. A guarded read is never older than an earlier one. That includes a global row across a move.
4. A cutover follows verification, a killed mover resumes, and no neighbour is harmed.
5. `move restore` undoes no later write without a confirmation.
6. A tenant's sequence issues no committed number twice.

## Faults

| Fault | Evidence | Outcome |
|---|---|---|
| A wait could omit a writer during its PREPARE TRANSACTION. The server transfers locks one partition at a time, and the view grouped them by pid. | 9 of 12,885 listings lacked the written table. A whole lost write was not reproduced. | Grouped by virtual ID: 0 of 13,086. |
| A deleted row was on the owner. A transfer's first listing copied it while its unlogged deletion was open. The tenant then deleted its parent under a foreign key, so the second listing could not reach it. | The row violated its foreign key, or returned when the parent's key did. No process failed. | While a listed key is pending, a round lists below the edges that it removes from the target. |
| The same, with the parent evicted by a unique value | One orphan on the owner | While a subtree is pending, an eviction spools the edges that it removes. |
| An open insert below a neighbour's parent, with the tenant in a later `any_of` alternative. The parent was deleted, and the cutover did not wait. | Acknowledged after the flip, and absent on the owner | Fixed by the rule's author; see [ended-edges.md](ended-edges.md). Passes now. |
| A parent was deleted in replica role, and inserted again normally. | Its child was absent on the owner. | The same |

For the second fault, these options were not built:

- List the whole pending subtree in every round. A large subtree would be copied continuously for as long as one writer is open.
- Only sweep orphans. A key that returns before the sweep adopts the stale child.
- Log every deleted parent. Every move would pay for it, with or without a transfer.

The chosen comparison costs two queries per changed parent table, in rounds that have a listed pending key or an unread spool, and never in a final round. It was not timed.
The first fix for the eviction was a sweep after the last listing. It missed the row if the evicted key returned before the sweep, which a test reproduces, and was replaced.

## Limits that the check demonstrated

- **A revert behind an unreachable asynchronous standby.** The standby was cut off for the 2 s of a revert, and promoted without a controller. Both cells acknowledged a write until a controller
  sealed it. The previous release refused that write. It is the price of [serving a moved tenant without controllers](reverse-export-failover.md), and an assumption of the guarantees.
  A standby that was cut off after the gate refused reads and writes.
- **A global row can go back** for a READ COMMITTED transaction that stays open on the old cell: it read version 3 there, and the next transaction version 2 on the new one.
- **`move restore` cannot see a statement that matched no row.** A `DELETE … WHERE` after the flip would have removed a lost row, and the restoration wrote that row.
- `move restore` counts as a write in replica role. Its job restarts once, and the owner's links no longer count as enforced.

## What held

| Check | Extent |
|---|---|
| Links in ten schemas: text, `citext`, `numeric`, `char(n)` and `uuid` keys, rows that change partition, partitions with foreign keys, `when`, a composite key with a keyless child, and a fallback | 38 histories of a transfer, a reparenting, a reinsertion or two edges, under each of 17 schedules |
| Those schedules | Open, prepared, savepoint, COPY and replica-role writers; a paused move, a killed mover and a crashed source; REPEATABLE READ and SERIALIZABLE snapshots that write before or after the seal, also behind a multixact; reverse replication |
| Children of a shared row that change parent | An open writer and an old snapshot |
| Twelve concurrent clients that change links across a cutover, with holds, undone seals, and suspended or killed movers | 50 moves. It found none of the faults above, and none in five moves of the previous release, so it is weak evidence. |
| Keyless, list-partitioned and range-partitioned tables with NULL, duplicates and infinite dates | 132 chunks, five kills of the mover, a cutover and a revert, 6,954 acknowledged transactions, no mismatch in verification |
| `move restore` after updates, deletions, reinsertions, a transfer and a TRUNCATE | 17 keys. No write of a row was undone. |
| A tenant's cached sequence across three flips | 2,597 numbers, no duplicate |
| Deletion and reinsertion of global rows while the replica is stopped | The home as source and as target. Each cutover waited, and the cells were equal. |

## The changed tests

`test/faults` and `test/promises` are unchanged. The two changes in `test/sabotage` keep their assertions, and its upgrade test is no longer skipped.
The tests of `synchronized` rows now change immutable rows and restart the job, so none updates such a row inside the pause; the product no longer accepts that write.
The history checker did not notice a deleted global row that a tenant reads again. It does now.
