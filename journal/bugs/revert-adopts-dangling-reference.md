# A revert made a neighbour's dangling reference name the tenant's row

**Found by** the independent check of the documented limits.

**Symptom.** A neighbour's bookmark named the missing project 50. The moved tenant inserted that key, and after a revert the neighbour's join returned its row.

**Cause.** A revert skipped the search for residents' references, because it must be able to repair a reference that was declared only after the move.

**Fix.** Each run records, in `cellshift.checked_reference` on its source, the references that it searches. At the flip no neighbour names the tenant through those, and the fence refuses new ones. So a reverse job and a revert search exactly those, like a forward move.

**Rejected.** Searching every reference would block the revert that a refused purge recommends.

**Cost and limits.** Reverse rounds and a revert's pause have the forward move's search for new keys. A reference that was declared or renamed after the flip, and a move by an earlier release, are not searched.

**Test.** `test/bugs/references/revert-adopts-neighbour-dangling-reference.sh`.
