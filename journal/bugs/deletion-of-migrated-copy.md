# An abort or a purge deleted rows that a migration had inserted into the copy

**Found by** the independent check of the core.

**Symptom.** A migration moved 100 rows from a `local` table into a tenant's copy. After an abort, or a purge that overlapped the migration, they existed nowhere. And a migrated copy from before the tenant's last move could be purged only with `--waive-audit`, which lost them too.

**Cause.** Only the reverse job's audit and a repair compared a migrated copy with the owner. The deletion trusted that one of them had run.

**Fix.** The deletion checks for itself. `cellshift.migrated_copy.is_audited` is false until a comparison has followed the migration's transaction. An abort or a purge that finds such a record looks up each row of the copy on the owner, and stores those that differ in `cellshift.copy_audit_difference`. `move status` counts them. Each deleting transaction reads the records after its `DELETE`, so a later migration rolls it back. An earlier copy whose audit only a migration has outdated is therefore purged without a waiver.

**What failed.** The first version merged both cells' keys of each range, as the audit does. The last range of a partial copy covers the rest of the owner's table, which it sorted for nothing. With it, `purge/migration-during-purge-leaves-fenced-rows` timed out in one of two runs on an overloaded machine.

**Two faults of this fix,** found by its independent check. An abort never ended if the owner's enum lacked a label of the copy's keys (`purge/abort-after-partial-enum-migration-never-ends`); such a page of keys is now preserved whole. And `CREATE TABLE IF NOT EXISTS` did not add the column to a cell of an earlier build with the same format version.

**Rejected.** Refusing a migration's inserts into a copy would fail ordinary backfills of new tables. Recording each inserted key would double a backfill's writes, and still needs the comparison.

**Cost and limits.** Such an abort waits for the source, and reads the copy on both cells. Rows that the owner has changed or deleted since the last round are preserved too, as are all rows with remapped IDs. Rows whose key the owner has are stored up to 64 MiB, as in the audit.

**Test.** In `test/bugs/core`: `abort-deletes-rows-that-migration-inserted.sh`, `overlapping-purge-deletes-rows-that-migration-inserted.sh` and `migrated-earlier-copy-cannot-be-purged.sh`.
