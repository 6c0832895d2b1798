# Whom a cutover waits for

## Problem

Four scripts showed cutovers or reverts that never finished: behind a neighbour's open write on the target, a neighbour's
open cascade on the source, a neighbour's open read on the old cell, and two overlapping 1.5 s writers of the tenant.
Options marked "not built" were only reasoned about.

## The target's slot

Creating a slot waits for every write transaction of the server, and the mover did that just before the attempt.

| Option | Result |
|---|---|
| The forward job also runs a reader on the target | Not built. All readers of a cell must be on one mover, and moves in opposite directions would take the slot from each other. |
| Each job creates and advances it | Not built. A blocked creation occupies a pooled connection per job, and a paused job stops advancing. |
| The coordinator does, once per cell | Chosen. |

An advance records its position first, so the slot's incarnation survives, and with it the verification that the reverse job inherits.
It runs every 15 s because each call reads the log again from the restart position. Its cost under a heavy copy is not measured.

## Cascades

A cascaded row's parent is already gone, so its tenant is unknown, and it locked every exporting tenant. If foreign keys enforce
every link to its ancestors, only this transaction can have removed one, and that row's trigger locks the right tenant. The key is
still logged for all. Without a foreign key the lock stays: the tenant can adopt an orphan by inserting its parent while the deletion is open.
The first version recursed forever on a table that is its own parent. Trees keep the lock.

## Old readers

Reverse replication waited for every open transaction of the old cell. Now the read guard marks the readers of an exporting tenant.

| Mark | Result |
|---|---|
| An advisory lock per tenant | Not built. The router treats any advisory lock as a reason not to replay or commit a transaction. |
| ACCESS SHARE on one table | Chosen. Two tenants that leave one cell at once wait for each other's readers. It costs a second read of the state, only while the tenant is exporting. |

Transactions that were open at the start of the export have no mark, so the mover stores their list. After a failover, or without
a list, it waits for all. So does the purge, which also protects readers that call no guard.

## Long writers

The freeze's lock timeout used to double up to 480 ms, so writers that always overlap for longer were never waited for.
`TestRoutersHoldOnlyLongTransactionsForTheCutover` has four routed writers of 0.5 to 3 s and one short writer, all with the same first statement.
`TestFreezeWaitsForLongWritersOnDirectConnections` has two direct writers of 2 s. PostgreSQL 18, loopback, a shared 32-core machine at a load average of 25 to 110:

| Intervention | Request to commit | Longest delay of a short write | Errors of routed clients |
|---|---|---|---|
| Hold, 4 runs | 2.93, 2.95, 2.86, 2.92 s | 32, 29, 73, 72 ms | 0 |
| Hold, with four writers of 3 s that start 0.75 s apart, 3 runs | 3.58, 3.48, 3.47 s | 37, 41, 61 ms | 0 |
| Long freeze after two holds without effect, 1 run | 12.1 s | 1,327 ms | 0 |

The class alone cannot separate long and short writers that share a first statement, so a session's own last transaction takes precedence.
The hold has an ID and a duration and is never withdrawn, so a dead mover cannot leave it on.

## Still open

- No operator's deadline: nothing cancels a writer. Overlapping writers above 4 s, or above 3 s on direct connections, can prevent a cutover.
- Holds and long freezes are not part of the fault workloads.
- A neighbour's write that is open when a *run starts* still delays it: the source waits for all writers, and the target for
  writers of parent tables and for its slot. The reverse job is such a run, so a write that spans the cutover delays a revert. An export that began
  with an activation should need no wait on its source, but assignments and synchronized tables were not analysed for that.
- A neighbour's read that was open before the move, or before the mover's last restart, still delays a revert.
- A row that changes tenant makes the cutover wait for every open transaction of the source.
- Deleting an orphan, or a cascade through a tree, still takes every exporting tenant's lock.
