# A parent column that became text failed its table's writes

**Found by** a tester of migrations.

**Symptom.** After `ALTER TABLE note ALTER proj TYPE text`, the backfill of the same transaction failed with "operator does not exist: bigint = text".

**Cause.** The stored template has no conversion, because the types were equal at installation.

**Fix.** Binding casts such a column back to its registered type, unless the parent's key has become text too.

**Limits.** Until the next reconciliation, a value that is not of the old type still fails with `55000`, and so does every write if only the parent's key has become text.

**Test.** `migrations/parent-column-retyped-to-text-fails-writes.sh`, `TestParentColumnStaysFencedAsText`.
