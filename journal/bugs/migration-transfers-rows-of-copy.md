# A migration gave rows to a fenced copy

**Found by** the independent check of migrations. A backfill of a NULL tenant column under `cellshift migrate` gave 100 rows to an old copy, and reverse replication deleted them.

**Cause.** To a migration a fenced copy counted as `active`, on the assumption that the owner gets the same change. That is false for a row which only this cell has.

**Fix.** `guard_change` refuses, with SQLSTATE `55000`, a migration's UPDATE that changes a row's tenant from or to a fenced copy. `ON UPDATE CASCADE` of a parent's key passes.

**Cost.** Such a backfill must wait until the cell has no copy, also if the migration has created the rows itself. An INSERT from a `local` table cannot be told from a correct one, and is still admitted.

**Tests.** `test/bugs/migrations/backfilled-rows-are-deleted-from-old-copy.sh`, `TestMigrationCannotTransferRowsOfFencedCopy`.
