# An immutable row that was stored with `ON CONFLICT` stayed behind

**Found by** a tester of shared rows.

**Symptom.** A tenant stored content that a neighbour already had, with `ON CONFLICT DO NOTHING`. After its cutover the row was absent, and the reference to it failed.

**Cause.** Only the `AFTER` trigger recorded a creator, and it does not fire for a skipped row.

**Fix.** A `BEFORE INSERT` trigger records the session's tenant for the proposed key, once, and logs that key during an export.

**Rejected.** A branch in the table's generated function, which is faster. When the table stops being immutable, that function is replaced before the trigger is dropped, and its NULL result would discard inserts meanwhile.

**Cost.** In three runs of a routed insert of 5,000 rows on a loaded machine, a row took 119 to 134 µs, against 25 to 36 µs. A move now fails if the target has that key with other values, as it does for a referenced row. A client's random key that conflicts on another index leaves an unused record for each insert, until the tenant's purge.

**A generated key.** The proposed key is then not that of the conflicting row, and the trigger cannot see a concurrent insert. So it only stores a predicate for each other unique or exclusion index, and a deferred trigger searches at commit. A counter of proposed and inserted rows skips that search when no row was skipped; otherwise plain SERIALIZABLE inserts would conflict. Each insert into such a table now costs a catalog query and dynamic SQL for each of those indexes.

**A key that a trigger computes,** found by another tester. Triggers fire in the order of their names, and ours preceded the application's. Its name now starts with `~`.

**Still open** if the index or generated column calls a function of the application, which would run with the fence's privileges. Comparing that function's inputs instead would scan the table for each row.

**Test.** `sharing/deduplicated-*.sh`, `TestConflictingInsertRecordsAFurtherCreator` and `TestConflictOnAnyIndexRecordsAFurtherCreator`; `row-deduplicated-by-application-function-stays-behind.sh` is expected to fail.
