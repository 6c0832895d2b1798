# A migration stayed open on a cell that had missed its end

**Found by** the independent check of the operator's tools.

**Symptom.** After `migrate --end` with a stopped replica, that replica kept the migration's own values in a global table, while `cell list` said `ok`.

**Cause.** Only the next `migrate` deleted the cell's record of the run, and a replica compares no migrated table while it exists.

**Fix.** The cell's monitor deletes a record when the authority has no run. It reads the cell first and deletes only that ID, so it cannot end a run that starts meanwhile.

**Test.** `test/bugs/global-tables/ended-migration-stays-open-on-replica.sh`.

**Cost.** Two queries a second on each cell.
