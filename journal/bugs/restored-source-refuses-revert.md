# A revert collided with the tenant's own shared row

**Found by** a tester.

**Symptom.** After a restore of the source to a time before the move, a revert failed on a shared row that had a child.

**Cause.** The restore had removed the row's assignment, so its child counted as another owner's referrer.

**Fix.** [The forced seal rebuilds the assignments](restored-source-writes-shared-rows.md).

**Test.** `test/bugs/shared-rows/restored-source-with-shared-row-refuses-revert.sh`.
