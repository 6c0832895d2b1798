# Independent check of the tenant's boundary

A model that had not written the code read it, listed its promises, and tried to break each on local clusters.
The figures are from PostgreSQL 18 on a shared 32-core machine. Most regression tests also ran on 15.

## Promises and attempts

| Promise | Attempt | Result |
|---|---|---|
| An acknowledged write to a shared row or its child is present once, and one cell accepts it | `TestAssignmentsSurviveAMoverFault`: two tenants move at once and reference a new old row every 30 ms. Direct connections at three isolation levels increment those rows on both cells. The mover is killed or suspended after a request, and before and after an assignment's commit. Then a revert and two purges. | Held in 6 of 6 runs, each with about 550 increments and 320 assignments |
| The same test detects a fault | The lookup lock removed; the probe of old snapshots removed | 5 of 6 and 3 of 6 runs fail |
| A row that two tenants reference does not leave | 360 moves, in which the tenant and a neighbour first reference one row around the cutover: three isolation levels, with an immediate, a deferred and no foreign key | 322 moves failed with both writes kept; 38 moved with the neighbour refused; no reference dangled |
| Rows follow onward moves, moves back after a purge, remaps and key changes across partitions | One cluster for each | Held for referenced rows |
| A row that the tenant creates through a router travels | Savepoints, `COMMIT AND CHAIN`, scripts, `DO`, `COPY`, `MERGE`, `CALL`, `RESET ALL`, another spelling of the key | Findings 7 and 8. Not after `RESET ALL` in the same transaction. |
| An abort leaves the target as it was | Adopted rows; a changed tenancy file | Findings 1 and 2 |
| Other tenants are unaffected | Natural keys, long transactions, old snapshots | Findings 3, 5 and 6 |
| A plan finds collisions | Four plans at once | Finding 4 |
| A target that behaves differently is refused | 19 changes to the target | 12 were refused. Not refused: three of a `local` table, an overload of a function, `statement_timeout`, and two that dropped and added a table's column. |

Inference and duplicate tenant keys got no attempt beyond their own tests and the scripted cases.

## Findings

Each has a regression test, and each defect was reproduced before its fix.

| | Defect | Fix |
|---|---|---|
| 1 | An abort deleted rows that the target had before: an adopted row with any reference to an owned table, and every adopted row on a cell that the tenant had once left. | The abort keeps the largest set of adopted rows that references only rows which stay. |
| 2 | When a table became `synchronized` during a move, as a blocked move advises, an abort left its rows on the target, and the cutover waited for the operator to update the move's own copy. | The import's assignments become records of copies. |
| 3 | After a purge, the source refused a purged natural key, such as a tag's name, to every other tenant, forever and with a retryable error. | A transaction that has called `check_owner` for another tenant takes the key. |
| 4 | Concurrent plans deleted each other's assignments. 31 of 60 passed over a collision. | A preflight holds a shared lock, without which a release does nothing. No preflight waits for another. |
| 5 | The limit of 32 locks counted lookups, so 33 references to one row locked the whole table. | It counts distinct keys. |
| 6 | `move plan` made the tenant's REPEATABLE READ transactions fail on a cell with an import. | For an active tenant, the export advances the counter instead of the scan. |
| 7 | Rows that a `CALL` created stayed on the source, because its guard runs in a transaction of its own. | That guard names the tenant for the session. |
| 8 | So did rows created after `check_owner('01')` for tenant 1. | The setting gets the canonical key. |
| 9 | A new export could reuse the previous one's scan, if the cleanup between them had not run. | `begin_export` deletes the record. |

For finding 3, deleting the assignments at the purge would have been simpler, and would end the lookups on that cell. But a stale
direct connection's upsert of a purged user would then be acknowledged and lost.
The chosen fix costs a neighbour's INSERT into a shared table 77 µs instead of 51 µs while the cell has assignments: the medians of five
alternating runs of 5,000 transactions inside the server, at a load average near 25, with the setting cleared as the baseline.

Wrong guesses: that a target's open transaction could keep a plan without lookups (the import waits for it), and that a chain of
shared rows could fail a move before its last row is assigned (it did not in one attempt).

## Known gaps

| Gap | Decision |
|---|---|
| The final round finds the first reference to an older row | Kept. The row has to be copied, and the alternative is another pause. The drain took 25 to 48 ms in six such cutovers, and 6 to 11 ms in four others. |
| An unreferenced row that is older than the move stays | Kept. Nothing in the data names its tenant; recording the creator would add a write to every insert, with or without a move. An onward move also leaves the unreferenced rows that the previous one brought. |
| A neighbour's transaction with more than 32 shared rows delays the cutover | Finding 5. The rest is a delay with a stated reason, and only while the tenant takes an older row. |
| `40001` under an old snapshot | Finding 6. Otherwise it needs a row that the tenant took after the snapshot, and the retry succeeds or is refused correctly. |
| The scan was unthrottled, and a plan writes rows | Each statement of the mover's scan now runs as a stream; findings 4 and 6. A statement still reads all of the tenant's rows of one table under one snapshot. |
| A reverse job from format version 2 with changed shared rows refuses the revert | Kept. The target's row can be another person's, and either cell can have the newer write. The upgrade test now shows that the revert succeeds once the rows are equal. |
| The tenant references a child of a shared row, and not the row | Refused before the copy, although it could move. |
| A row is created after the cutover's scan, under a key that two tenants name without a foreign key | It moves, and the purge stops at the neighbour's reference. |
| A `local` table is missing on the target, or has other columns or triggers | A warning for the first, nothing for the others. |

## Changed tests

| Test | Verdict |
|---|---|
| `test/fieldfailures/shared_test.go` | Weaker: both cells got the same update, so an overwrite of the target's own row went unnoticed. Mended. |
| `test/collisions/upgrade*_test.go` | Weaker: they waited only for the tables with children, and for nothing in a schema without one. Mended. |
| `test/collisions/{load,remap}_test.go` | Only imports changed. |
| `allowed_differences` in the workload, `test/promises` and `expressions_test.go` | Each names a difference that the test creates on purpose. |
| `dangling` in `test/move/schema_test.go` | It disables only checks that the test never had. The oracle is unchanged. |
| The fence, remap, preflight and tenancy fixtures | As strict. `synchronized` is the old meaning of `shared`, and two former advisories are tested as refusals. |
| `rule_change_test.go` | As strict. The replacement had to exclude the fixture's `kind: shared`. |

`test/gitlab` was not run: GitLab's repository exceeded the size that could be fetched, and the schema has 2 million characters.
Its tenancy file has no `references`, so preflight refuses it if any owned table has a column such as `user_id` without a foreign key.
