# A shared row that follows `RESET ALL` inside a routine stays on the source

Superseded by [declarations](../declarations-for-shared-rows.md), which close the cases that this entry leaves open.

**Found by** the independent check of clients' histories.

**Symptom.** A routed function or `DO` block ran `RESET ALL` and inserted a `shared` row. Nothing referenced the row, and the cutover left it behind.

**Cause.** The creator is read from a setting, which a router assigns again only between statements. The transaction wrote no owned row, so no lock names its tenant either.

**Why it is not fixed.** No setting outlasts `RESET ALL`. An advisory lock for the tenant would, but every routed transaction would have to take it. A router could instead repeat `check_owner` before each autocommit, at the cost of a further statement. Neither has been built.

**Test.** `shared-rows/shared-row-after-reset-all-in-routine-stays-behind.sh` is expected to fail.

## A key update before `check_owner`

**Found by** the independent check of the fixes to shared rows.

**Symptom.** A direct transaction inserted a `shared` row, updated its key, and only then called `cellshift.check_owner`. Nothing referenced the row, and the cutover left it behind. Without the update, the row moves.

**Cause.** The deferred check of such a row carries the key of its insertion, and a key update changed only a record that already existed.

**Fix.** The update replaces that check with one for the new key, and a deletion cancels it. Both find it through a new hash index on `pending_creator`, without which a bulk update would be quadratic.

**Cost.** One index entry for each row that is inserted before its transaction names a tenant.

**A fault of the first version,** which its tester found: it kept the old key's check, so a neighbour's row that then got an intermediate key moved with the tenant.
Cancelling also corrects an exchange of keys with a neighbour's row, which had moved that row before the fix too.

**Still open,** from the same tester: `SET CONSTRAINTS ALL IMMEDIATE` between the insertion and `check_owner` runs the check while no tenant is known
(`shared-rows/shared-row-with-early-constraint-check-stays-behind.sh`, expected to fail). No fix was tried.

**Test.** `shared-rows/shared-row-with-key-update-before-check-owner-stays-behind.sh` and `intermediate-key-takes-neighbours-shared-row.sh`.
