# Renaming a table with its sequence granted a range twice

**Found by** an independent test. A migration renamed both, as Rails' `rename_table` does. The first cell then issued IDs that a busier cell had issued under the old name.

**Cause.** The ledger's entries are keyed by the sequence's name, and linked by the column's. Both changed, so the new entry knew only the first cell's position.

**Fix.** `cellshift.sequence_limit`, which follows a renaming, records the name under which the share was granted. The new entry starts above the former one, and both advance together while other cells use the old name.
If another sequence takes that name, the link ends once every cell has migrated, or else the archives of a rotated table would consume one range.

Finding the former name by equal limits was rejected by reasoning: most sequences of a cell have equal shares, so `SET SCHEMA` would link all of them.

**Cost.** One `UPDATE` of one row in each grant.

At first the link ended as soon as one cell had reused the name. A review found that a cell that had not migrated yet could then get an overlapping share.

**Tests.** `TestRenamingOfTableAndSequenceGrantsNoRangeTwice`, `TestRenamingThatReusesTheNameGrantsNoRangeTwice`.
