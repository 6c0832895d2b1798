# A reverted swap of two columns' names left swapped values in a verified copy

**Found by** an independent test. While a move was ready, a migration swapped the names of two columns, and was reverted 0.4 s later. After the cutover, a row had the other column's value.

**Cause.** A round names its columns. Fingerprints compare columns by content, so that a `GRANT` keeps a verification, and the content was equal again.

**Fix.** The event trigger records each altered column's name in `cellshift.altered_column`. The number of records with another name than the current one is part of the table's fingerprint. It is no part of the storage version, so a rename still explains no difference of an audit.

**Rejected.** `pg_attribute.xmin` also changes with a grant or a new default. `pg_event_trigger_ddl_commands` names only the parent of an inherited column.

**Cost.** One `INSERT` for each fenced table of a DDL statement, and two queries for each load of a catalog. A request is unaffected.

**Test.** `test/bugs/migrations/reverted-column-swap-corrupts-copy.sh` and `TestRevertedRenameChangesFingerprints`.
