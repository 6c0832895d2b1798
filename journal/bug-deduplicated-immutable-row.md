# An immutable row that was stored with `ON CONFLICT` stayed behind

**Found by** a tester of shared rows.

**Symptom.** A tenant stored content that a neighbour already had, with `ON CONFLICT DO NOTHING`. After its cutover the row was absent, and the reference to it failed.

**Cause.** Only the `AFTER` trigger recorded a creator, and it does not fire for a skipped row.

**Fix.** A `BEFORE INSERT` trigger records the session's tenant for the proposed key, once, and logs that key during an export.

**Rejected.** A branch in the table's generated function, which is faster. When the table stops being immutable, that function is replaced before the trigger is dropped, and its NULL result would discard inserts meanwhile.

**Cost.** In three runs of a routed insert of 5,000 rows on a loaded machine, a row took 119 to 134 µs, against 25 to 36 µs. A move now fails if the target has that key with other values, as it does for a referenced row. A client's random key that conflicts on another index leaves an unused record for each insert, until the tenant's purge.

**Still open** if a key column has a default: the proposed key is then not that of the conflicting row. The trigger could search each unique index, but it cannot see a concurrent insert, and no row trigger fires after the conflict.

**Test.** `sharing/deduplicated-immutable-row-stays-behind.sh` and `TestConflictingInsertRecordsAFurtherCreator`; `deduplicated-row-with-generated-key-stays-behind.sh` is expected to fail.
