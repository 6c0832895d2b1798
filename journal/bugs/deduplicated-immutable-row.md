# An immutable row that was stored with `ON CONFLICT` stayed behind

**Found by** a tester of shared rows.

**Symptom.** A tenant stored content that a neighbour already had, with `ON CONFLICT DO NOTHING`. After its cutover the row was absent, and the reference to it failed.

**Cause.** Only the `AFTER` trigger recorded a creator, and it does not fire for a skipped row.

**Fix.** A `BEFORE INSERT` trigger records the session's tenant for the proposed key, once, and logs that key during an export.

**Rejected.** A branch in the table's generated function, which is faster. When the table stops being immutable, that function is replaced before the trigger is dropped, and its NULL result would discard inserts meanwhile.

**Cost.** In three runs of a routed insert of 5,000 rows on a loaded machine, a row took 119 to 134 µs, against 25 to 36 µs. A move now fails if the target has that key with other values, as it does for a referenced row. A client's random key that conflicts on another index leaves an unused record for each insert, until the tenant's purge.

**A generated key.** The proposed key is then not that of the conflicting row, and the trigger cannot see a concurrent insert. So it only stores a predicate for each other unique or exclusion index, and a deferred trigger searches at commit. A counter of proposed and inserted rows skips that search when no row was skipped; otherwise plain SERIALIZABLE inserts would conflict. Each insert into such a table now costs a catalog query and dynamic SQL for each of those indexes.

**A key that a trigger computes,** found by another tester. Triggers fire in the order of their names, and ours preceded the application's. Its name now starts with `~`.

**A function of the application** in the index or generated column was skipped, since it would run with the fence's privileges. That protected nothing: a mover's copy of the same row runs it under the same login ([open](table-owner-obtains-cell-role.md)). The trigger now evaluates it, unless the fence's role is a superuser. Comparing the function's inputs instead would scan the table for each row.

**A composite type, or a domain over one or over an enum,** was a tester's lead. Its comparison with an untyped literal failed, and the handler hid that. Both operands are now cast to the base type. Other domains had worked.

**Still open** for a function that fails under `search_path = pg_catalog`, as it also does in a restore of `pg_dump`, or that the fence's role may not execute. The writer's path would let any writer choose code for the fence's role. A second trigger with the writer's privileges could compute the values; that was only reasoned.

**Test.** `sharing/deduplicated-*.sh`, `sharing/row-deduplicated-*.sh`, `TestConflictingInsertRecordsAFurtherCreator` and `TestConflictOnAnyIndexRecordsAFurtherCreator`. `row-deduplicated-by-function-with-search-path-stays-behind.sh` is expected to fail.
