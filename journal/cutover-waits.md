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
The first version recursed forever on a table that is its own parent, and the second kept the lock for trees, because their rows can form a cycle
without a tenant. But a tenant gets such rows only by a transfer, whose wait covers an open deletion, so trees now need no lock either.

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

### What a harder workload showed

The test above has one statement. The default workload now has four writers of 0.5 to 3 s that begin with the short writers' statements, on any table.

| Finding | Change | Result |
|---|---|---|
| No hold worked: each class was mostly short, and a session rarely repeated its class. The two clusters of the short random fault test took 245 and 330 s. | A session whose last two transactions were long is held, whatever its query. Explicit transactions are timed before the move too. | 171 and 207 s (one run each, on a loaded machine) |
| Two short writes in 20 cutovers waited 1,099 and 2,050 ms, while the p99 of their second was 44 and 35 ms. One sample made a rare class long, from a worker or from a delayed transaction. That cause is inferred, not traced. | A class needs three samples, and a dedicated worker's are not counted. | The longest short write in 15 cutovers took 119 ms |
| From reading: routers hold nothing under 100 ms, and the freeze waited only 30 ms, so overlapping writers between the two prevented every attempt of a hold. | 100 ms from the second hold on | Not measured |

That last run is `bench/move cutovers -cutovers 15 -size 50MB -source-size 50MB -target-size 50MB -source-tenants 100 -target-tenants 100 -reads 2000 -writes 1000
-source-writes 1000 -target-writes 500 -warm-up 5s -window 10s` on 12 cores with its data in memory. From request to commit took 2.7 s at the median and at most 3.5 s.
The longest short write per cutover had a median of 40 ms, against 11 ms in the control. No attempt was aborted, and no client got an error.

The history checker found no wrong result with these writers, the read-then-write transactions and the hot row.

### Cancellation

| Option | Outcome |
|---|---|
| Let long writers run, and refuse their commit | Not built. It gives direct clients 40001 too, but needs a deferred trigger in every transaction of an exporting tenant. |
| `pg_cancel_backend` | Not built. It does nothing to a transaction that is idle. |
| Terminate, then attempt | Not built. A direct client starts its next transaction before the freeze. |
| **Hold, then terminate while the freeze waits** | Chosen. The function terminates nobody unless a freeze is waiting, so a paused mover cannot cancel late. |

The flag is not called a deadline, because `--deadline` only reports. A router turns the termination into 40001 only if the protocol proves that no commit had begun.
A signal names a process, not a transaction. So the fence checks the transaction's start again just before it, and a router never hands the backend of a possible
victim to another client. On a direct connection, a transaction that begins between that check and the signal can still be terminated.
Three overlapping writers of 9 s, one routed writer of 2.5 s and a short one, with `--cancel-writers-after 6s`, one run each:

| The long writers | Request to commit | Longest delay of a short write | Errors |
|---|---|---|---|
| Routed | 9.5 s | 42 ms | 40001 for two long writers; the third was held, and ran on the target |
| Direct | 10.3 s | 883 ms | 57P01 for the three long writers |

## Rows that change tenant

After a transfer the drain waited for every open transaction. A direct write that waits for the freeze is one, so under continuous transfers no attempt committed.

| Option | Outcome |
|---|---|
| Exempt transactions that wait for the freeze | Not built. One can have written an unlogged child, catch its refusal in a savepoint, and commit. |
| Exempt those that began after the transfer's commit | Not built. The commit's timestamp precedes its visibility. |
| Make transfers wait before the freeze | Not built. A waiting transfer holds the tenant's lock, and can itself be awaited. |
| **Refuse arrivals during a hold** | Chosen. The drain's check is unchanged, so a lost refusal costs an attempt and never a row. |

Departures no longer wait, the waits overlap, and they skip transactions that have neither a snapshot nor a lock on a child table.
`TestCutoverCommitsWhileRowsKeepChangingTenant` has two sessions that exchange projects every 5 ms, and neighbours' transactions that are always open. It committed in the
first attempt, after 0.7 s. Its first version moved single projects: with arrivals refused they all departed, and it compared nothing. GitLab's schema was not run.

A final round listed the children of inserted and deleted parents beside its writes. A neighbour's insert can take a subtree under an `any_of` rule, and the
neighbour can then move a row of it without a message. If the round deleted that row first, its children stayed on the target as orphans
(`TestFinalRoundDeletesASubtreeThatFallsToAnotherTenant`, 5 of 5 runs with the listing delayed). Listing first in every case failed the test of the pause's round trips.
So the listing is concurrent only if those children are no parents themselves.

## Waiting once

Every run of a job waited for all open writers, and the reverse job is such a run. A cell now records the transactions that were open when its fence changed, and keeps
the record across restarts and the activation. The old cell had one more wait, for writers of parent tables that predate its import's claims.

| Option for the old cell | Outcome |
|---|---|
| Wait only in rounds that claim a key | Not built. A busy tenant inserts parents in every round. |
| Check claims on the source from the move's start | Not built. Its neighbours would pay for that during the whole copy. |
| **From the phase `ready`** | Chosen. |

## Still open

- docs/replication.md lists the neighbours' transactions that still delay a move. Those open at its start cannot be told from the tenant's own, and PostgreSQL's slot creation waits for them too.
- A direct writer that is cancelled gets 57P01, not 40001.
- Long writers on direct connections need a long freeze, which stalls short writes. They are not in the fault workloads.
