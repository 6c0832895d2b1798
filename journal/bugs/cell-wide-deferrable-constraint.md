# A resident's open transaction stalls the rounds of a cell-wide deferrable constraint (open)

**Found by** the independent check of replication.

**Symptom.** No round of the table commits until the resident's transaction ends. Nothing is lost, and `move status` names the transaction.

**Cause.** The replica role skips the constraint's check, and no query sees an uncommitted conflicting row. So the mover waits for all of the table's writers.

**Attempts,** in SQL on the target of a ready move, beside a resident's uncommitted row:
- Without the wait, both transactions committed, and the table had two rows with one value. A later check by the mover would be too late for the residents.
- Outside the replica role, PostgreSQL's own check would wait only for a real conflict. The fence refused that insert. Admitting it would also fire the application's triggers and foreign keys.

**Left to try.** Skipping the wait for rows whose constrained values are unchanged. That narrows the bug, and does not pass the script.

**Test.** `test/bugs/references/resident-writer-stops-rounds-of-cell-wide-deferrable-constraint.sh`, an expected failure.
