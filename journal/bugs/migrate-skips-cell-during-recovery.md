# A migration during a recovery skipped the cells that were not added yet

**Found by** an independent test. Between two `cell add` commands of a recovery without a backup, `cellshift migrate` exited with 0. It had migrated a tenant's old copy, and not its owner. Without any cell it also succeeded.

**Cause.** It checked only the cells that the authority had.

**Fix.** It is refused without a cell, and while a ready cell's `cellshift.known_cell` names one that is neither registered nor removed. Deleting that row states that the cell is gone.

**Cost.** One query on each cell for each run.

**Test.** `test/bugs/recovery/migrate-skips-cell-during-recovery.sh`.
