# A temporary table's default left the tenant's sequence behind

**Found by** a tester.

**Symptom.** The cutover neither moved nor exhausted the sequence, and the application issued 1 after 100.

**Cause.** Any default made a sequence count as a column's.

**Fix.** The defaults of temporary tables and views no longer count.

**Cost.** A sequence that only a view's default calls now needs an entry under `sequences`.

**Test.** `test/bugs/sequences/temporary-default-leaves-tenant-sequence-behind.sh`.
