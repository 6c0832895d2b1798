# A purge or a revert deleted rows that a migration had inserted into the old copy

**Found by** the independent check of the core.

**Symptom.** A migration moved 100 rows from a `local` table to a tenant's table of the old copy. After a purge, or a revert without reverse replication, they existed nowhere.

**Cause.** A passed audit stayed valid for ever. A repair knew of a migration's writes only through chunk records, which a new job lacks.

**Fix.** `cellshift.migrated_copy` records such writes until the cell owns the tenant or has deleted the copy, and every repair of that copy preserves the rows that it deletes. The end of the migration marks the copy's audit as interrupted, so a purge audits again and preserves them too. A comparison inside the purge was rejected: the audit already handles remapped keys and size limits.

**Cost and limits.** A purge after such a migration reads the tenant on both cells, and keeps the old rows that the owner has changed or deleted without reverse replication. An automatic purge waits for a passed `move audit`. A purge that overlaps the migration, and an abort, needed [a later fix](deletion-of-migrated-copy.md).

**Test.** `purge/purge-deletes-rows-that-migration-inserted.sh` and `migrations/revert-deletes-rows-that-migration-inserted.sh` in `test/bugs`.
