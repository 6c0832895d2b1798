# A referential action took rows from a copy

**Found by** the independent check of the documented limits.

**Symptom.** `ON DELETE SET NULL` left a row of an aborted import on the target. After a cascade had deleted a parent of an old copy, a neighbour took its key and read its children.

**Cause.** A copy's rows are found by their rule, which the action had changed. The claim of a deleted key applied only from the next reconciliation.

**Fix.** The fence records a deleted parent also if its children survive by `SET NULL` or `SET DEFAULT`, and refuses an action that changes the tenant of a copy's row. Claims apply for as long as a cell has a sealed copy and a table whose children can outlive their parent.

**Cost and limits.** Such a deletion fails until the purge, and inserts of parent keys keep the cost of an import until then. The deletions of the global replicator are not refused.

**Test.** `set-null-detaches-*` and `cascade-on-old-copy-*` in `test/bugs/documented`.
