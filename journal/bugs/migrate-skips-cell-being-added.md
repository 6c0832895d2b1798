# `cellshift migrate` skipped a cell that was being added

**Found by** the independent check of the operator's tools. In a recovery without a backup, a restarted cell waited for another's `cell add`. A migration skipped it and reported success, so its tenants lacked a backfill.

**Cause.** The run listed only the ready cells.

**Fix.** It refuses to start while a cell's `cell add` is unfinished. That is also the cost: a failed `cell add` stops migrations until it is repeated or undone.

**Test.** `test/bugs/migrations/migrate-skips-deferred-cell.sh`.
