# A migration gave rows to a copy by changing their partition

**Found by** the independent check of the [refusal of transfers](migration-transfers-rows-of-copy.md). A backfill of a table that is partitioned by its tenant column passed, and the move deleted its 100 rows.

**Cause.** PostgreSQL fires the triggers of a DELETE and an INSERT for such an UPDATE, and the refusal looked only at updates.

**Fix.** A migration's INSERT or DELETE of a fenced row is refused if the session's statistics show both an insertion into and a deletion from the table's partitions.
Such writes now always take the general path: the first version passed the script, and a Go test showed that the shortcut skipped it.
The two triggers cannot be paired instead, because the filter accepts the half that belongs to no moving tenant.

**Cost.** While the cell has a copy, a migration cannot move that tenant's rows between partitions at all, nor both insert and delete in one partitioned table within about a second.

**Tests.** `test/bugs/migrations/partitioned-backfill-passes-transfer-check.sh`, `TestMigrationCannotTransferRowsAcrossPartitions`.
