# A dropped tenant sequence returned, exhausted, after a revert

**Found by** a tester.

**Symptom.** `CREATE SEQUENCE IF NOT EXISTS` skipped it, and every `nextval` failed.

**Cause.** The plan covered only the source's sequences, and the former owner keeps its exhausted one.

**Fix.** The plan drops a sequence of the tenant that the source lacks, if it is exhausted on the target. Any other can be the work of a migration that has reached only that cell.

**Cost.** None.

**Test.** `test/bugs/sequences/dropped-tenant-sequence-returns-exhausted.sh`.
