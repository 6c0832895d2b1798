# An immutable row that was inserted after its reference stayed behind

**Found by** the independent check of histories.

**Symptom.** The tenant's row named a blob without a foreign key. A worker without a tenant inserted the blob during the move, and the tenant could not read it after the cutover.

**Cause.** The mover looked for a missing optional key once, and then forgot it. A round copies a logged immutable row only if the move has copied it, or the tenant has created it.

**Fix.** The key stays in `cellshift.detached_parent` as a deferred record. A round resumes it when the row is logged, and each run resumes all at its start.

**A gap of this fix,** found by its independent check. An old copy has no such records, so a revert still left the row behind (`shared-rows/late-immutable-row-stays-behind-at-revert`). The gate now reads the tenant's rows of each table with such a reference once, which delays a large tenant's revert.

**Rejected.** Retrying every missing key in each round puts all dangling keys into the pause. Searching for the tenant's referrers of each new row needs an index that such a reference often lacks.

**Cost.** If the table has an optional reference, a round in which it has a new row reads its deferred records on the target, also in the pause. A move that an earlier release has begun lacks the earlier records until its tables are verified again.

**Test.** `test/bugs/shared-rows/late-immutable-row-stays-behind.sh`.
