# Isolation reused the outdated database of a removed cell

**Found by** the independent check of histories.

**Symptom.** After an abort, `cell remove` and a data migration, a new move registered the old database again. The next run of the migrator repeated the backfill on the tenant.

**Cause.** Any database with the expected comment counted as complete, so that an interrupted admission could resume.

**Fix.** Only a ready cell, or a database that the same job can have built, is reused. No migration begins during that job's admission. Any other database fails the move, which names it.

**Rejected.** Dropping and rebuilding it: a removed cell can hold the only copy of some rows.

**Cost.** The operator must rename, drop or add such a database.

**Test.** `test/bugs/isolation/reused-isolated-database-repeats-backfill.sh`.
