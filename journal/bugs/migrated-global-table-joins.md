# A global table that a migration had made counted as a joining cell's

- Found by: the independent check of shared and global tables.
- Symptoms: credits doubled, a revoked token returned, and a guest became an administrator.
- Cause: a table with a new OID had never been compared, so its rows were merged on the home, and the home's replaced any with the same key.
- Fix: a replica remembers the names that it has replicated, and a table that takes such a name is a copy. A table that is created after its rule is compared when the migration has ended, unless it is empty.
  Its own rows are dropped if the home has a counterpart for each. The others are merged if a unique index shows that they are no duplicates, and are a conflict otherwise. A migration's row that tenants reference is replaced only if it agrees with the home's in its unique columns, or without any, in all but its volatile ones.
- Rejected: always dropping the replica's rows, which loses the data that a migration has moved out of that cell's tenants.
- Wrong guess: a conflict for every row without a counterpart. A sign-up between the home's backfill and the replica's would then stop the replica.
- Cost: a migration that fills a new global table without such an index from each cell's tenants now stops the replicas until the operator has inserted the rows on the home. Apply the rule after such a migration instead.
- Tests: `global-tables/migration-duplicates-rows-of-new-global-table`, `table-swap-resurrects-global-rows`, `migration-repoints-references-to-new-global-table`.
