# A purge deleted the rows of a `local` table that had become a partition

**Found by** an independent test. A tenant's 100 rows of a `local` table had stayed on the source. After the audit, a migration attached that table to a tenants' table. The purge succeeded, and the rows existed nowhere.

**Cause.** `ATTACH PARTITION` adds rows to a copy without a row trigger, so `cellshift.migrated_copy` had no record, and the purge relied on the earlier audit.

**Fix.** The event trigger records the attachment of a table that has any page, also in a partition of its own, as a migration's write to every copy on the cell. A purge, an abort or a repair then [preserves](deletion-of-migrated-copy.md) the rows that the owner lacks.

**Rejected.** A refusal would fail the attachment of a table that has only the rows of the cell's own tenants. A search for the copies' rows would scan the table under the migration's locks.

**Cost.** After such an attachment, the deletion of each copy on the cell compares it with the owner. An empty partition changes nothing.

**Test.** `test/bugs/purge/purge-deletes-rows-of-attached-local-table.sh` and `TestAttachedRowsCountAsWriteToCopy`.
