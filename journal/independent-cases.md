# The independent cases, run on 5283d7e7

Independent tests of b444a288 left 106 scripts, each of which fails there. 5283d7e7 had reworked much of that code, so all were run once on it, on PostgreSQL 18, with the declarations that it requires.
**92 still failed, 6 passed, and 8 failed in their set-up.**

## Passed

The causes are by reading, since the changes between the two commits are not separate.

| Case | Why | Test |
|---|---|---|
| The owner cannot add a partition to a `shared` table | The trigger function that lacked a grant went with [the tracking of creators](../docs/shared-rows.md#unreferenced-rows). | `shared-rows/owner-cannot-add-partition-to-shared-table` |
| A dropped sequence returns after an aborted move | `guard_new_sequence` exhausts a sequence that a mover creates, so the next move drops it. | `sequences/dropped-sequence-returns-after-aborted-move` |
| A role's name in another encoding stops heartbeats | `report_limit.go` makes each reported text valid UTF-8. | `operations/role-name-in-other-encoding-stops-heartbeats` |
| SIGTERM ends a running `COPY` | The router's drain | `router/sigterm-ends-running-copy` |
| 100,000 references to `immutable` rows stall the copy | Such a table is copied whole by default. `copy: referenced` was not tried. | None |
| 95,000 referenced `local` rows prevent a cutover | The drain's limit rises. The third attempt committed, after a pause of 1.6 s. | None |

## Failed in the set-up

Seven lacked a declaration or an option that is now required, or relied on a request that outlasts `move cutover --timeout`. With those changes, each showed its bug, except that the aborted isolation got a Go test instead.
The eighth, a global deletion after a wraparound, uses a trigger that is now refused.

## Still open

The [README](../README.md#known-issues) and [the other known issues](../docs/known-issues.md) list them, and [bugs/](bugs) has those that were fixed since.
Each open loss and wrong answer has a script with a marker, except for a migration's second connection that ignores `PGOPTIONS`, and a rename that reuses a sequence's name.

These open hangs have no test in the project yet, because their scripts take minutes, or need mounts or packet filters:
a full former source, a statement that crashes the target, a large spool at an abort, a neighbour's transaction at the WAL budget, a silent replication connection, the last WAL sender, half-open connections between controllers,
a refused token, a distant client, a restarted cell without a free connection, a deep tree, the repeated copy of `immutable` rows, and a bulk update of global rows.

## What 5283d7e7 itself left open

- Its README listed two wrong answers of pooled sessions, and four more outside the guarantees' assumptions. 31 scripts had a marker.
- Without a test: a neighbour's `TRUNCATE` restarts a purge or an abort; a neighbour's cascaded deletion aborts an attempt under a synchronous standby; writers queue for MultiXact buffers behind 200 routers; `tenancy infer` can draft a wrong `any_of`.
- These limits entered its documents after a failing run: a write of 6 s beside two unthrottled moves, a write above 5 s at a cutover near capacity, the MultiXact buffers, and 2 to 3 s of recovery after a restart of all routers.
  [The list of promises](promises-since-b444a288.md) has the others.
- `TestUpgradeLeavesSuperuser` and `TestTriggerCachesFewPlansPerTable` had each failed once, without a known cause.

## New finds

Three further testers, all models, tested 5283d7e7 for 45 minutes each, and found 20 bugs: three losses, and otherwise mostly repeated IDs and reads of old copies.
Their checkers saw about 190,000 requests, 150 cutovers and three live upgrades from b444a288, with no lost write. The machine was overloaded, so they checked no time limit. None ran 200 routers or filled a disk.

Three more tried to break the first fixes for about 25 minutes each, and reported 13 bugs. The fixes had caused nine of them, among which were a loss and a wrong reference after `cellshift migrate`. One report was no bug.
Two more tried the fixes of the first 20 finds for about 15 minutes each, and found seven bugs, of which three were regressions. One of those is repaired.
The other two stop a cell's inserts with `2200H` where it would otherwise enter another cell's share, so their fix stays. No tester has tried the refusals that `cellshift migrate` gained last.

## What the fixes cost a move

[The move of 1 GB behind 200 routers](../docs/performance.md#off-a-busy-cell-with-the-default-throttle), three alternating runs on an idle machine with 32 cores and PostgreSQL 18.
In each, the check of about 1.8 million operations and 4.4 million rows passed, and no request failed. Before each, 200 routers carried 3,500 operations a second without a move, on schedule.

| | 5283d7e7 | 9060ba16 |
|---|---|---|
| Start to flip, s | 48.4, 48.0, 41.1 | 40.4, 60.8, 43.6 |
| Longest write, ms | 846, 799, 812 | 699, 905, 630 |
| Audit and purge, s | Unfinished, unfinished, 43.2 | 51.9, unfinished, 49.1 |

No difference is shown. The pause is missing, because the benchmark's `AddAttempts` then counted no move that was being purged.

## Earlier bugs that had no script, run on 372a81fc

Two independent testers tried the bugs that only the journal or a weakened document had.

| Bug | Result | Test |
|---|---|---|
| A `direct` client's timeout exposes an unreplicated commit | [Fixed](bugs/direct-timeout-cancels-commit.md) | |
| A forced removal activates a voided target | [Fixed](bugs/forced-removal-activates-voided-target.md) | |
| A handler in C, or a superuser's for `assert_failure`, hides a refused write | Open. No error escapes such a handler, and the fence's role may not terminate a superuser's session. | `direct-clients/superuser-handler-hides-refused-write` |
| A replay repeats an effect outside the database | Open, also for a `VOLATILE` function. An application's own retry after `40001` would repeat it too. | `intermittent/replay-repeats-external-effect` |
| A prepared transaction holds the freeze's lock | Open. Advisory locks have no privileges, and only its owner or a superuser can end it. | `access/prepared-transaction-holds-freeze-lock` |
| A role that may dump the schema reads the unseal token | Open. Two cells accepted writes when the mover and the controller were paused after the flip. A dump needs every table of the schema. | `access/dumping-role-reads-unseal-token` |
| The target logs the literal of a repeated read | Open. Only a superuser may lower `log_min_error_statement`. | `intermittent/target-logs-literal-of-repeated-read` |
| A restored owner overwrites a lost row in the old copy | Not reproduced | `recovery/write-after-restore-replaces-lost-write` |
| A client that rolls back past `check_owner` sees a reverse round | Its last `check_owner` refuses the transaction (one run). | |
| A target that is restored with its memory into a voided attempt | Not tried, since it needs a snapshot of a running machine | |

## New finds on 372a81fc, and regressions of their fixes

Three testers, all models, tested 372a81fc for 35 to 50 minutes each, and found 23 bugs. Eight concern `cellshift migrate`, and four a consumer that merges cells.
Their checkers saw about 1,080,000 requests, with no lost write or stale read. One record covered 32 restores of the authority and 15 recoveries without a backup, and showed 83 repeated IDs, whose cause is fixed.

Four more tried to break the fixes for 15 to 25 minutes each, and reported 24 bugs, **of which the fixes had caused 23**. One lost an acknowledged `INSERT`, and one a global table's tombstones.
22 are repaired, one of them only with a declaration. The last one stays: a pinned session outlasts `idle_session_timeout` without controllers.
So does one that a review found in a repair: a replica reads `''` for a setting that a deletion lacked. In both cases the bug that the fix removed was a wrong answer.
No tester has tried the last repairs of global tables, of standby reads and of a migrated copy's audit, or the fence's wait for a locked parent.

The same move of 1 GB behind 200 routers, in three alternating runs on an idle machine, shows no difference that exceeds the spread. In each, the operations and rows passed their check, and the routers stayed on schedule without a move.

| | 372a81fc | 505a6256 |
|---|---|---|
| Start to flip, s | 50.8, 43.9, 43.3 | 48.2, 42.5, 65.3 after an aborted attempt |
| Longest write, ms | 869, 664, 572 | 712, 607, 650 |
| Pause, ms | 95, 76, 49 | 65, 43, 66 |
| Failed requests | One `40001` in the first run | None |
| Purges that missed the deadline of 100 s | 1 | 2 |

## An hour under load and faults

An independent client and checker ran a throttled move of a tenant below 200 MB, beside a migration every minute, a bulk job, and a neighbour's `TRUNCATE`s and long transactions.
Each cell had switchovers, and a mover and the coordinator were cut off from each. A revert to a nearly full source, a purge, a second move and its purge followed. The machine was loaded.

| | a67cc892, 3,600 s | With the later fixes of purges, 722 s |
|---|---|---|
| Requests; acknowledged writes | 720,490; 399,564 | 144,870; 80,438 |
| Lost or repeated writes, stale reads, second writers, neighbours' failed writes outside a switchover | 0 | 0 |
| Longest write of the tenant, outside and in a switchover | 0.33 s, 1.14 s | 0.39 s, 1.04 s |
| Revert to the nearly full source | Stopped with 25 MiB free, and succeeded with more space | Stopped with 19 MiB free, and then the same |
| Throttled purges that met their deadline | **0 of 2**, in 350 s | **1 of 2**, in 140 s |

So neither run passed. A `TRUNCATE` restarted the first run's purges. In the second, each migration did, and the purge then waited again for the neighbours' long transactions. That is open, and has no test.
