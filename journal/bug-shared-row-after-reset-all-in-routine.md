# A shared row that follows `RESET ALL` inside a routine stays on the source (open)

**Found by** the independent check of clients' histories.

**Symptom.** A routed function or `DO` block ran `RESET ALL` and inserted a `shared` row. Nothing referenced the row, and the cutover left it behind.

**Cause.** The creator is read from a setting, which a router assigns again only between statements. The transaction wrote no owned row, so no lock names its tenant either.

**Why it is not fixed.** No setting outlasts `RESET ALL`. An advisory lock for the tenant would, but every routed transaction would have to take it. A router could instead repeat `check_owner` before each autocommit, at the cost of a further statement. Neither has been built.

**Test.** `sharing/shared-row-after-reset-all-in-routine-stays-behind.sh` is expected to fail.

## A key update before `check_owner` (open)

**Found by** the independent check of the fixes to shared rows.

**Symptom.** A direct transaction inserted a `shared` row, updated its key, and only then called `cellshift.check_owner`. Nothing referenced the row, and the cutover left it behind. Without the update, the row moves.

**Cause,** according to that check: the fence records the creator under the old key.

**Why it is not fixed.** It was reproduced at the end of the last session, and no fix was tried.

**Test.** `sharing/shared-row-with-key-update-before-check-owner-stays-behind.sh` is expected to fail.
