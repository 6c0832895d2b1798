# Bulk changes of parents stopped the rounds

**Found by** the independent check of replication.

**Symptom.** One statement of a round ran for 290 s after 40,000 rows had changed their parent.

**Cause.** Probably, without statistics, each probe of `detached_parent` used the index on `(tenant, relation)`. No plan was taken; the scripts pass after the fix.

**Fix.** That index includes the key, in format version 5.

**Tests,** in test/bugs: `references/bulk-reparenting-stops-rounds-for-minutes`, `transfer-of-large-subtree-stops-rounds`.

**Cost and remainder.** A larger index, which the upgrade builds.

## Two more causes

`transfer-of-large-subtree-stops-rounds` still took 52 of its 60 s on a loaded machine, and failed once. `auto_explain` and `track_functions` showed two causes.

- **A convoy.** Each claim tested the lock of `reserve_all_keys` by taking it exclusively. Eight transfers collided there, and each then waited for a wake-up at every key: 35 s in `wait_for_lock` for 100,000 keys, and 0.2 s after the fix. No transaction gains that reservation during an import, so a mover's transaction now tests the lock once (`TestMoverWaitsForTheLockOfAllKeysOncePerTransaction`).
- **A quadratic join.** For a multiset with a nullable key the planner expected 7 rows instead of 2,000, and compared each with each key: 45 statements of 0.3 s in sequence. From 257 to 2,000 keys the selection is now a hashed subplan (`TestManyNullableKeysAreHashedAndSelectOnlyTheirRows`). More keys might exceed `work_mem`, where such a subplan is quadratic too. A first try raised the estimate with `coalesce`; the nested loop stayed, because the cost of the ownership filter hides that of the join.

With both fixes the script's cutover took 22, 18 and 13 s, against 45, 36 and 33 s in concurrent runs without them, at a load of 80 to 130 on 32 cores. A log of all statements then showed no single cause for the rest. The listing of removed edges still repeats keys that are already deleted.
