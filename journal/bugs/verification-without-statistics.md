# Verification joined tables that the target's planner took for empty

**Found by** an independent test. After an abort, the next move of 120,000 rows stayed in one verification query for over 60 s, where the first had taken 3 s.
A review found two more ways to leave a parent without statistics: the mover restarts between its copy and its analysis, or its child is divided later.

**Cause.** The vacuum after the abort recorded pages without rows. The copy analyzed a table only if it or a descendant had several chunks, and decided that once, at the table's last chunk. The join of two tables of one chunk then ran as a nested loop.

**Fix.** One predicate, `needsStatistics`, also selects each table of a join whose statistics the tenant changes. The copy applies it as before, in parallel.
Verification applies it again before each pair of snapshots, and analyzes a table unless the target's counters show an analysis of the copied rows.

An independent test then found that a rejected analysis, as of expression statistics that divide by zero, failed the move of such a table. Every rejection is now ignored, as a lock was (`replication/rejected-analysis-fails-move`).

**Cost.** Those tables were already analyzed before the cutover, so their analysis only moves forward. After a restart, each such table costs one query of the counters.

**Tests.** `replication/repeated-move-verifies-in-quadratic-time`, and the restart in `TestSmallParentOfADividedTableIsAnalyzedOnTheTarget`. Both fail without the fix.
