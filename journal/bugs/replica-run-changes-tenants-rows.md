# A replica's run of a migration left tenants' rows that the home's result does not match

**Found by** an independent test. Each command but the first exited with 0.

| Symptom | Cause | Fix |
|---|---|---|
| `TRUNCATE ... CASCADE` or a key change altered tenants' rows on the replicas, and then failed on the home. | A replica checked only deletions. | It refuses these too. |
| Tenants referenced a missing or another row through a new foreign key. | The replicator used the controllers' list of foreign keys. | It reads the catalog. |
| The same, in a table whose only other unique column was NULL. | Two NULLs counted as one natural key. | Such rows must be equal in all stable columns. |
| A later step copied an unmigrated value. | The application's update on the home replaced the whole row. | While the migration is open, the replicator assigns the run's values again, unless the home has changed that column. |
| Copies of random UUIDs dangled. | Only foreign keys were checked. | The last comparison searches the columns that can have such a copy, and stops with a conflict if one has. |
| A second migration read the first one's random values. | It started before the comparison, which an open migration postpones. | It waits 15 s for that, and is then refused. |

An independent test found that the first version hid the application's updates after the home's run, and took an updated UUID for a generated one. The home's log now marks a migration's updates, which tells both apart.

Rejected: holding back a table that the run has written, during which no tenant could reference a new user. Stopping the replica at any difference once the run has also written tenants' rows, which an `updated_at` beside an unrelated backfill would do.

**Open.** A copy in a column with another type, or in one with an unrelated name that is no new UUID column. A row that the run has deleted, or converted with `ALTER TYPE`, returns to the home's version when the application updates it.

**Cost.** One indexed query for each 500 changed rows while a migration is open. A replica scans each candidate column once if generated identifiers differ, and receives no changes meanwhile.

**Tests.** `internal/feature/global/migrated_values_test.go`, and in `test/bugs/global-tables`: `migrated-truncate-cascades-on-replica`, `new-foreign-key-loses-migrated-row`, `new-foreign-key-hides-key-conflict`, `null-unique-column-hides-key-conflict`,
`replicated-write-undoes-migration-step`, `random-value-without-foreign-key-is-replaced`, `next-migration-reads-unreplaced-values`, `migration-reads-tenants-after-first-row`.
