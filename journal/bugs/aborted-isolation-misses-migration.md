# An aborted isolation registered a cell that had missed a migration

**Found by** an independent test.

**Symptom.** `move abort` returned while the database was being built, a migration ran, and the old schema then became a cell. A later run migrated the tenant again. The comparison of migration histories refused that move only for tools with a known table.

**Cause.** A migration waits for the tenant's job, which the abort deletes.

**Fix.** If the job has ended and a migration has begun since, the build is dropped before it gets its name. The cell becomes ready only under a guard on the migration's record.

**Test.** `TestAbortedIsolationRegistersNoCellThatMissedAMigration`.

**Cost.** Two reads of the authority for each isolation. If the migration falls into the registration, the operator must remove the unfinished cell and its database.
