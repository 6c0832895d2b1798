# A shared row that follows `RESET ALL` inside a routine stays on the source (open)

**Found by** the independent check of clients' histories.

**Symptom.** A routed function or `DO` block ran `RESET ALL` and inserted a `shared` row. Nothing referenced the row, and the cutover left it behind.

**Cause.** The creator is read from a setting, which a router assigns again only between statements. The transaction wrote no owned row, so no lock names its tenant either.

**Why it is not fixed.** No setting outlasts `RESET ALL`. An advisory lock for the tenant would, but every routed transaction would have to take it. A router could instead repeat `check_owner` before each autocommit, at the cost of a further statement. Neither has been built.

**Test.** `sharing/shared-row-after-reset-all-in-routine-stays-behind.sh` is expected to fail.

## A key update before `check_owner`

**Found by** the independent check of the fixes to shared rows.

**Symptom.** A direct transaction inserted a `shared` row, updated its key, and only then called `cellshift.check_owner`. Nothing referenced the row, and the cutover left it behind. Without the update, the row moves.

**Cause.** The deferred check of such a row carries the key of its insertion, and a key update changed only a record that already existed.

**Fix.** The update queues a further check with the new key. It finds the first through a new hash index on `pending_creator`, without which a bulk update would be quadratic.

**Cost.** One index entry for each row that is inserted before its transaction names a tenant. The old key keeps a record without a row, as it did before.

**Test.** `sharing/shared-row-with-key-update-before-check-owner-stays-behind.sh`.
