# A read outlived its guard

**Found by** the independent checks of histories and of the documented limits. A report on a standby counted 2 rows and then 0. A direct transaction passed both calls of `check_owner` around a move and a move back, and read the old copy between them.

**Cause.** The guard relied on movers waiting for its lock. A standby's locks are invisible to them, and a rollback to a savepoint releases a lock.

**Fix.** The barrier that precedes a standby's results asks the primary whether it still owns each reader's tenant at the same epoch. A cell records when the import of a returning tenant begins, and `check_owner` refuses a transaction that is older.

| Rejected | Reason |
|---|---|
| The first check saves the epoch in a setting | A rollback to a savepoint removes that too. |
| The time of the seal | A transaction can begin between that time and the seal's commit. |
| The time of the activation | A router's request begins on the target just before it. |
| A column of `ownership` | The upgrade would need an exclusive lock on the table that every guard reads. |

**Cost and limit.** One more query per barrier, and one per full check of a tenant that has moved twice. On a standby the comparison uses two clocks, so it misses a transaction that began within their difference before the seal.

**Tests,** under test/bugs: `standbys/standby-read-sees-purged-copy.sh`, `direct-standby-read-spans-move-and-revert.sh`, `router/savepoint-rollback-releases-reader-lock.sh`.
