# An abort never ended with a large spool

**Found by** a review, with a script. A paused move had spooled 3 million keys. On a busy source, each deletion timed out after 10 s and rolled back. Nothing bounded the spool.

**Cause.** One statement of unbounded size had the timeout of a health check.

**Fix.** `ClearRecords` deletes the tables that grow with the keys in committed batches of 20,000 rows, while the primary is watched.
A job that is paused, queued or without its target deletes its spool above the WAL budget, or 1 GiB. It first ends the ledger, so the next run verifies everything, as after a dropped slot.

**Rejected.** Failing the move at the budget would discard the copy too. A running job has no budget, since its repairs pass through the spool and would be discarded again.

**Cost.** A waiting job reads the spool's size once a second. The deleted rows take space until autovacuum runs.

**Tests.** `TestInterruptedClearRecordsKeepsItsProgress`, `TestPausedMoveDiscardsItsSpoolAtTheBudget`.
