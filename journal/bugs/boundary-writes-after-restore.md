# The records of boundary writes named other tables after a restore

**Found by** a tester, as a lead from reading the code. A test of the fence confirmed it; no loss was shown with the whole system.

**Symptom and cause.** `cellshift.boundary_write` held table OIDs, which a restore from `pg_dump` changes. A mover deletes the records of an unknown table unchecked.

**Fix.** The column is a `regclass`, which is dumped as a name. It costs nothing.

**Test.** `TestBoundaryWritesFollowRestoredTables`.
