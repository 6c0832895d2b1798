# One catalog version, and one analysis for all routers

**Problem.** Behind 200 routers a cell [collapsed without a move](bugs/many-routers-saturate-cell.md). Each router has two or three backends there, so more than half of all requests need a hand-over,
and each hand-over called `pg_lock_status()`, which holds every lock partition. The slow cell then delayed the coordinator's digest of the catalogs, and each router began to compute that digest every second.
With one sequence with `CACHE 20`, each transaction computed it too.

## Options

The first four rows are single runs of prototypes at 3,500 operations a second, on 16 cores.

| Design | Result |
|---|---|
| Release b444a288 | 16 s behind schedule |
| Read the lock table only if the cell's code can pin a session | On schedule. One unused function with `CREATE TEMP TABLE`, or one cached sequence, collapses it again, and a new function's lock is lost. |
| One version for all DDL, and a read of the lock table on a mismatch | On schedule with both objects. One `CREATE FUNCTION` under load collapses it: every hand-over scans, and every router analyses. |
| The same, but hold hand-overs until the new analysis arrives | Not built. A migration of several statements a second would never let the versions match. |
| **A separate lock version, and a stored analysis** | Chosen |

PostgreSQL has no other way to ask whether a session holds an advisory lock, so the aim is to need the answer rarely. The event trigger follows the call graph from the changed object,
and advances the lock version only if it reaches `pg_advisory_lock` or `PREPARE`. An ordinary migration therefore causes no scan, however long it runs.

The coordinator stores its analysis in the cell, and the routers fetch it from there. Sending it with the routes would have been a second path beside the stored copy that a cut-off router needs anyway.

## Results

PostgreSQL 18. The instructions are a backend's, by callgrind, on a schema with a cached sequence, a temporary-table function and a locking function.

| | b444a288 | Now |
|---|---|---|
| Prepared read, million instructions | 17 | 0.095 |
| The same with a hand-over | 21 | 0.38 |

`bench/move standin` with 200 routers, 100 tables and 3,500 operations a second, on 16 cores of a machine with a load average above 100. These are single runs of the first control.

| Schema and DDL | Clients | Cores of the busy cell |
|---|---|---|
| Plain | On schedule | 2.7 |
| A cached sequence and a temporary-table function; one `CREATE FUNCTION` under load | On schedule | 3.2 |
| The same; 100 functions and 100 views, each in its own transaction | On schedule | 3.1 |
| The same; one new function with `pg_try_advisory_lock` | **Up to 0.28 s behind** | 3.8 |

The last row is the remaining cost: hand-overs scan for the one to two seconds until the routers have the analysis. A second run of it, on a later commit and a less busy machine, stayed on schedule with 3.5 cores.

## Decisions

- **The version is a sum over rows.** One counter row would serialize migrations and deadlock two that lock tables in opposite order. A sequence is not transactional, so the coordinator could analyse before the commit and never again.
- **The increment is random,** since a restored cell would otherwise reach an earlier number with other DDL.
- **The event trigger writes as the cell's role.** That role can attach a trigger to the table, which must not run as a superuser.
- **Without controllers, routers analyse for themselves,** spread over 0.1 s for each router. Assuming the worst meanwhile was rejected: it reads all settings at each hand-over, which is the collapse again.
  Locks and `currval` stay right during the delay, since the cell compares the versions. A new function's change of a setting can be reset in it.
- **The report's upper half is the hash of the role defaults.** With one hash, a router's first refresh after any DDL would have replaced all its backends.

## What still reads the lock table

A transaction that reaches a session lock function, an `EXECUTE` of a command whose first word no constant shows, or a volatile function in C that is not parallel safe; a pipeline's second procedure;
and the replay probe from a cutover's announcement until the move's next lease.

At first every `EXECUTE` with spliced text counted as a possible lock, so an audit trigger cost each write a scan. If the command starts with a constant, a lock is now expected only where a constant or an argument names the function.
That alone lost the lock of a stored expression (`sessions/hand-over-releases-lock-of-stored-expression`), so it is also expected if the statement, or static SQL of the functions, reads rows.
That still missed a call from a trigger's row or from the result of other dynamic SQL: see [the rule that replaced it](session-locks-of-dynamic-sql.md). Pinning every session that reaches such code was rejected, since it would pin all writers.
