# A shared row that preceded `check_owner` had no creator

Superseded by [declarations](../declarations-for-shared-rows.md), which close the cases that this entry leaves open.

**Found by** a tester's reading of the code, and reproduced by the fixer of reused keys.

**Symptom.** A direct transaction inserted a shared row, and then called `check_owner`. A later move left the unreferenced row behind.

**Cause.** The creator was decided at commit only while a tenant was exporting.

**Fix.** It is always decided at commit, also under immediate constraints.

**Cost.** Each insert into a `shared` or `immutable` table by a session without a tenant writes an unlogged row and queues a deferred trigger, also without a move.

**Test.** `TestRowThatPrecedesCheckOwnerHasACreator`.

**A regression, fixed.** A tester of the fix found that a subscription could no longer insert a shared row: its worker cannot defer a trigger. Before, that had happened only during a move. A worker's check is now immediate (`shared-rows/subscription-cannot-insert-shared-row.sh`).

**Another, narrowed.** The commit failed with `25006` after `SET TRANSACTION READ ONLY`, because the check deleted its entry. It now leaves that unlogged row (`read-only-mode-fails-commit-of-shared-row.sh`).

A check that had something to record still failed. `check_owner` now runs the pending checks of a writable transaction, unless it would have to wait for a freeze (`read-only-mode-fails-commit-that-records-creator.sh`, `TestCheckOwnerRecordsTheCreatorBeforeReadOnlyMode`). That costs each `check_owner` one `current_setting`, and makes the first tenant that is named after the insertion the creator, instead of the last.

**Still open** if the creator becomes known only in read-only mode: `check_owner` follows `SET TRANSACTION`, or the commit must search for a row that `ON CONFLICT` has skipped. A transaction cannot become writable again, and skipping the record would leave the row behind. `read-only-mode-fails-commit-after-late-check-owner.sh` is expected to fail.

The tester also measured the cost: 200,000 rows in one `INSERT` without a tenant took 5.7 s instead of 0.66 s, in one run each on a loaded machine.
