# A backfill of a global table from tenants' rows was discarded

**Found by** an independent test.

**Symptom.** A migration moved a column from the members to the global users. The values of all tenants outside the home were lost, and the command exited with 0.

**Cause.** The home's rows replace what a run has written on a replica.

**Fix.** A replica refuses a migration's statement that scans a tenants' table before it writes its first global row. The home is last, so nothing is lost. `cellshift.discard_replica_writes` lifts the refusal.

A backfill that reads and writes in separate statements, or through a temporary table, cannot be told from any other write. So a replica records each row that a migration writes.
When the migration has ended and the tables are compared, it keeps the records whose values the home's rows lack, and the command exits with 1. If the home's value has changed too, it may differ in a timestamp, a UUID or a column with a function as its default, and in any column if the session has used no tenants' table.
An independent test then got false reports for a foreign key to a generated key, a changed type, and an index build that counted as a read. Such columns may differ too, and only a query's lock counts as a read.
The first version lacked that last exception, and reported the random salts of `TestPromisesHoldAcrossMovesAndFailovers`.
Rejected: stopping the replica, since a random token would then keep all its tenants from referencing new users. Saving rows when they are replaced, since the application's update of another column replaces them too.

**Open:** the command waits 15 s for the comparison, and only `cell list` shows a later result. Writes to a table that the same migration has replaced are not recorded.
A read in an earlier transaction or another session is missed, so a derived value that the home's run has also overwritten can still pass for a generated one.

**Test.** `TestMigrationCannotDeriveGlobalRowsFromAReplicasTenants`. `TestReplicaKeepsTheMigratedWritesThatTheHomeLacks` and `test/bugs/global-tables/row-by-row-backfill-of-global-table-is-discarded.sh`.

**Cost.** Such a statement of a migration reads the session's scan counts and locks twice. The application's statements never reach that code.
A migration's update of 20,000 rows on a replica took 1.3 s instead of 0.8 s, and stores each row twice until its end. The check scans the table once more.
