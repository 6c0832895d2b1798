# A restored cell revived deleted global rows after a change of the home

**Found by** the independent check of the operator's tools.

**Symptom.** A user was deleted, the home changed, and a replica was then restored from an older backup. The user reappeared on every cell.

**Cause.** The restored cell named another home, so its state was erased and it joined like a new cell, whose rows the home receives. The new home's log has no deletion from before the change.

**Fix.** When a cell's home is replaced directly, `global_state.former_home_tables` keeps its global tables until their first comparison. Their rows that the home lacks are then a conflict. The documented change of the home passes through `reference`, which erases the state first, so it still merges.

**Rejected.** Treating those rows as outdated copies, which needs no operator. A restored former home can have the only copy of a row, and a key that was reused since would silently get another row.

**Cost and limits.** The replica stops until the operator deletes those rows.

**A regression, fixed.** A tester of the fix found that a cell with an earlier commit's format version 5 lacked the new column. Its script passed with the correction, and was not kept, since it needs that unreleased build.

**A second case,** found by that tester: the backup names the current home, because the home has changed back since. Its erased log was taken for lost commits, until [the log got an identity](../global-deletion-rule.md#the-log-has-an-identity).

**Test.** `global-tables/restored-replica-revives-row-after-home-change.sh`.
