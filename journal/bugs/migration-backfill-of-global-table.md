# A backfill of a global table from tenants' rows was discarded

**Found by** an independent test.

**Symptom.** A migration moved a column from the members to the global users. The values of all tenants outside the home were lost, and the command exited with 0.

**Cause.** The home's rows replace what a run has written on a replica.

**Fix.** A replica refuses a migration's statement that scans a tenants' table before it writes its first global row. The home is last, so nothing is lost. `cellshift.discard_replica_writes` lifts the refusal.
**Open:** a backfill that reads and writes in separate statements, or through a temporary table, is [not detected](../migration-order.md#what-no-order-solves).

**Test.** `TestMigrationCannotDeriveGlobalRowsFromAReplicasTenants`. `test/bugs/global-tables/row-by-row-backfill-of-global-table-is-discarded.sh` is expected to fail.

**Cost.** Such a statement of a migration reads the session's scan counts and locks twice. The application's statements never reach that code.
