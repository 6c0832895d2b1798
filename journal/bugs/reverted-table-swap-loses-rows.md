# A reverted swap of two tables' names lost a row

**Found by** an independent test. While a move was ready, a migration swapped the names of two tables, or of two schemas, and was reverted 0.4 s later. A row that was written just before was missing after the cutover.

**Cause.** A round names its table. It looked for the key in the other table, and took the row for deleted. The [fix for columns](reverted-column-swap.md) had recorded no table's name.

**Fix.** `cellshift.altered_column` also has the name and the schema of each altered table and partition, so the same count changes the fingerprint, and the catalog's digest.
The first attempt left the digest alone, which compares names by content. Its script passed once by chance, and failed under random pauses.

**Cost.** Two more rows for a DDL statement that changes a fenced table's entry in `pg_class`. Renaming a partition can repeat its table's verification. Each check of the digest scans those records. A request is unaffected.

**Test.** `test/bugs/migrations/reverted-table-swap-loses-rows.sh` and `TestRevertedTableRenameChangesFingerprints`.
