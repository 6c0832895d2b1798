# A created immutable row stayed behind if the target had its unique value

**Found by** the independent check of the documented limits.

**Symptom.** The move succeeded with a warning in the mover's log, and the tenant's first reference to its blob failed on the foreign key.

**Cause.** An earlier fix for a failing revert skipped such rows in every move.

**Fix.** A move fails, and lists the keys. The operator chooses another target, or deletes the creator's records.

**A revert** fails in the same way. Neither row can change, the unique index admits only one, and the application holds the key, so the row cannot arrive. Two histories are equal up to the revert, and only the operator can know whether the tenant uses the row afterwards.

**Wrong guess.** That a revert must skip the row, because it has no other target. It need not happen at all: the tenant stays on a cell that has the row, as it does if it references that row.

**Cost.** The revert needs the printed remedy first.

**Regression**, found by a tester. The row also ended reverse replication, and with it the copy audit that a purge needs. That job omits the row again, and a gate of the revert requires it (`shared-rows/created-immutable-row-prevents-audit-and-purge.sh`).

**Test.** `shared-rows/immutable-row-with-unique-value-of-target-stays-behind.sh`, `shared-rows/revert-leaves-immutable-row-behind.sh`, and for the remedy `shared-rows/unused-immutable-row-prevents-revert.sh`.
