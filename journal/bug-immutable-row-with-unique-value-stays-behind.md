# A created immutable row stayed behind if the target had its unique value

**Found by** the independent check of the documented limits.

**Symptom.** The move succeeded with a warning in the mover's log, and the tenant's first reference to its blob failed on the foreign key.

**Cause.** An earlier fix for a failing revert skipped such rows in every move.

**Fix.** A move fails, and lists the keys. The operator chooses another target, or deletes the creator's records.

**Still open for a revert.** Neither row can change, the unique index admits only one, and the application holds the key, so the row cannot arrive. Refusing instead is the bug of `sharing/unused-immutable-row-prevents-revert.sh`, whose history is the same up to the revert. A revert has no other target, so it keeps skipping the row.

**Test.** `documented/immutable-row-with-unique-value-of-target-stays-behind.sh`; `sharing/revert-leaves-immutable-row-behind.sh` is expected to fail.
