# A repair deleted the only copy of a row

**Found by** the independent check of migrations.

**Symptom.** A backfill gave 100 rows to an old copy, and reverse replication deleted them without a record.

**Cause.** After a passed audit, every row that the owner lacked counted as an outdated copy.

**Fix.** A repair first stores such rows as explained differences, which survive the purge. Two options were rejected: a new audit reads the whole tenant again, and the audit's size limit would fail the job after an ordinary migration that generates keys on each cell.

**Tests,** in test/bugs: `replication/repair-preserves-row-of-old-copy`.

**Cost and remainder.** A differing chunk is listed twice. Rows that the owner has truncated stay stored until an operator deletes them. A purge without reverse replication, and a repair on a new target, still store nothing.
