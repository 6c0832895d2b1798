# A resident's open transaction stopped the rounds of a table with a deferrable constraint

**Found by** the independent check of replication.

**Symptom.** With `UNIQUE (proj, position) DEFERRABLE`, every round that touched the table failed after 2 s while a resident had an open transaction.

**Cause.** The replica role skips the deferred check, so a transfer waited for all writers of the table before its own.

**Fix.** It does not wait if the index has a foreign key's columns, and each written row references an imported row by them. A resident's conflicting row would need the same reference, which the fence refuses.

**Cost and limits.** A deferrable constraint with neither the tenant column nor such a reference still waits: SQL cannot see an uncommitted index entry, and `ON CONFLICT` refuses a deferrable arbiter.

**Test.** `cutover/resident-writer-of-deferrable-table-stops-rounds.sh` in `test/bugs`.
