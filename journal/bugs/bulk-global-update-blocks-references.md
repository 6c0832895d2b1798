# A bulk update of global rows blocked references on a replica

**Found by** an independent test.

**Symptom.** The home updated a column without an index in 500,000 rows. On a replica, an insert that referenced one of them waited 13 s.

**Cause.** The replicator assigned every column. With a `BEFORE UPDATE` trigger, PostgreSQL chooses the row lock by the assigned columns, not by the changed ones, so it took `FOR UPDATE`.

**Fix.** It assigns the unique columns only in the rows in which one differs.

**Cost.** A second statement for a page with a new unique value. On a loaded machine, 20,000 rows took 1.3 s and 200,000 took 11.6 s, against 1.7 s and 11.9 s before.

**Test.** `TestBulkUpdateBlocksOnlyReferencesToRowsWithANewUniqueValue` counts the rows that can be referenced during the batch: 1,197 of 1,200, and none before.
