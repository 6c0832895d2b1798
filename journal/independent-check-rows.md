# Independent check: no move loses or changes a row

The checker, a model, wrote none of the code under test. It read the mover, the ledger and the copy audit, and then used real clusters.

## Promises

| # | Promise | Where |
|---|---|---|
| 1 | Every acknowledged write is on the owner exactly once after a move, a revert or an abort, and no read is older than the client's writes. | Guarantees 1 and 3 |
| 2 | No flip without a verification of every chunk, and no row of the tenant lies outside the chunks. | Guarantees 4, architecture |
| 3 | A dropped round, spooled key or chunk, a slot gap, or a restored disk voids the verification. | Round ledger |
| 4 | A move follows a migration that reaches the cells in either order. | Verification |
| 5 | Each stored value is copied exactly, in any encoding, or the move fails and names the row. | values.md |
| 6 | A purge waits for the audit. A failed audit preserves the old copy, and differing rows are stored before any repair. | operations.md |
| 7 | An old copy that stays satisfies its foreign keys. | Copy audit |
| 8 | A move that cannot proceed says why. | operations.md |
| 9 | Moves of the previous release continue, and their copies are audited. | Upgrade tests |

## Findings

Tests are in `test/sabotage` unless noted. Defects 1 to 3, 9 and 10 were reproduced before their fix; 4 to 8 were found by reading.

| # | Defect | Fix | Test |
|---|---|---|---|
| 1 | The owner's disk was restored to a time before the flip. `move purge` deleted all 2,010 rows of the old copy, the only one, because a cleanup ignored the owner's error. | A purge deletes nothing until the owner's fence has confirmed the epoch. | `TestPurgeKeepsTheOldCopyOfAnOwnerThatHasLostTheMove` |
| 2 | After the authority was restored from a backup, a copy whose audit had failed had no audit, and was purged at once. | A purge audits each copy without one. The cell's stored differences make a failure recur. | `TestPurgeAuditsACopyThatARestoredAuthorityHasAdopted` |
| 3 | A source that was restored after the target had applied, but not recorded, a round stayed verified. The flip served rows that the source did not have. | Each transfer records the round's marker. | `TestLedgerStopsSourceRestoredBeforeARoundIsRecorded`, guard `TRANSFER_MARKER` in `spec/ledger.pml` |
| 4 | Any DDL explained every difference of its table, and the purge deleted the stored rows. | DDL without a rewrite explains nothing. Rows that the owner lacks survive the purge. | `TestMigrationExplainsOnlyWhatItCanChange`, `TestExplainedDifferencesDestroyNoRow` |
| 5 | A rewrite during an audit stored a second copy of the table on the crowded cell. | A size limit. Beyond it, a missing row fails the audit. | The same |
| 6 | After a passed audit, an owner that lost commits made the reverse job delete them from the old copy. | A lost marker restarts the audit. | `TestRowsThatARestoredOwnerHasLostSurviveRepairsAndThePurge` |
| 7 | A lost row of a keyless table counted as a changed value if its key had other rows. | Fewer rows count as missing. | `TestExplainedDifferencesDestroyNoRow` |
| 8 | A return to the source left the target's dangling rows. No row was lost or served. | It schedules the cleanup. | `test/controller`: `TestAbortReturnsATenantWhoseTargetHasLostTheFinalRound` |
| 9 | An owner that was restored to a time before the tenant had left and returned accepted writes on the outdated rows, while `cell list` reported the loss. | Reconciliation seals it. | `TestOwnerThatIsRestoredToAnEarlierOwnershipRefusesTheTenant` |
| 10 | A revert whose commit was rolled back lost the audit of the old copy, so repairs were no longer withheld. The longer random test of transitions found it. | The rollback starts a new audit. | `internal/controller/authority`: `TestRolledBackRevertStillProtectsTheOldCopy` |

### Choices

**The marker.** A commit before each round would add a round trip to the pause. An update at the start of each transfer would
serialize the eight transactions on one row lock. As the last statement, in the message of the COMMIT, it costs neither. The model has
2,736,816 states without its former assumption.

**Explained differences.** After a failover or a log gap, a row that the owner deleted cannot be told from one that it lost. Failing the audit
would need an operator after every failover under load, and deleting the row can lose it. So the purge proceeds and keeps these records.
The price is that rows which the tenant did delete stay on the old cell until an operator deletes the records; `move status` shows their count.
For DDL the audit can be exact: without a rewrite, a column with the same attribute number holds the same bytes, so it compares those columns.

**When to audit again.** Every new ledger was the first idea. But a slot is dropped after 3 s without a mover, so each such outage would keep deleted rows.
A lost marker is the only finding which says that the owner has lost commits.

## Attempts that found nothing

| Attempt | Result |
|---|---|
| Four clients, each with a model of its rows that it compares after every write through a router. Key updates, keys that need quoting, a keyless table. Random migrations in either order, a killed or suspended mover, reverts and purges (`TestRowsSurviveRandomMigrationsAndMoverFaults`). | Seeds 1 to 4 with 12 flips each: 87,247 acknowledged writes, no wrong read, 42 passed and 6 explained audits |
| Keys of type `money`, `regclass`, `float8` (NaN, -0), `interval`, arrays with NULLs and other bounds, BC and infinite dates, composites of NULLs, `jsonb`, `numeric` with other scales, under hostile session and database settings | Equal rows, and a passed audit |
| Keyless tables with `char(n)`, `citext` and a nondeterministic collation; MERGE across partitions; a BEFORE trigger that changes key and tenant; a rotation of a deferrable key across tenants | The same |
| In one transaction: triggers disabled and enabled; a column dropped and added; a key made nullable and restored; the tenant column exchanged with another | The same |
| A lost row with quotes, `$1` and invalid bytes in its key, in SQL_ASCII, LATIN1 and EUC_JP, and then a waived revert | Reported and stored; equal bytes afterwards |
| A lost row, and 5 s before the audit a new column, index, check, NOT NULL or table | The audit fails |
| The upgrade tests, with the previous release's binary | Pass |

## Changed tests

| Test | Verdict |
|---|---|
| `TestRandomTransitionsKeepTheInvariants` | Weaker: with five more choices, 3,000 sequences completed 123 purges instead of 298. With 600 steps instead of 300 they complete 457, and 2,401 flips instead of 1,058. |
| `TestReconciliationRepeatsLostTransitions` | As strict. It waits for the audit, and then writes the same fence states and epochs. |
| `TestMoveToThirdCellEndsTheReverseJobAndPurgeDeletesBothCopies` | As strict. Only the audits' results were added. |
| `TestRandomSchemaMatchesOracle` | Stricter: the same oracle, and then a revert and audits. `dangling: true` admits the schemas that it had before. |
| `test/faults`, `test/promises`, `test/checker`, `internal/local` | Stricter: a neighbour's error needs a recorded outage. No limit was raised. The seeds draw other schedules, from more operations. |
| `test/move`, `test/collisions`, `internal/cell/fence` | As strict or stricter. The test of format version 1 went with that migration, and the upgrade race now starts from version 2. |
| `TestRegistrationOfTenantsTablesAndCells` | Its duplicate key is now refused, which `TestDuplicateTenantKeys` checks. |
| `test/fieldfailures`: the unvalidated check, synchronized rows, the verifier's kinds | They follow changed behaviour, with assertions that are as exact. |

## Not fixed

- A row that has changed since the flip cannot be audited. Likewise, a restored owner that reuses a lost row's key overwrites it on the old copy.
- A restored cell serves its outdated rows until a controller has reached it.
- A lost *update* in a table with an explaining event is stored, within the limit, only until the purge.
- The three tries after a data error take well under a second, and their count is never reset. A constraint that is relaxed on one cell first can fail a move. No row is lost.
- An abandoned import gets no foreign-key cleanup while the tenant has another job. The copy is fenced, and a later move or purge corrects it.
