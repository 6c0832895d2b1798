# A cell that was created during a migration missed it

**Found by** the independent check of histories.

**Symptom.** An isolated cell got the target's history of migrations while `cellshift migrate` ran. The migrated tenant moved there, and the next run applied the backfill to it again.

**Cause.** A migration paused replication but not admissions, and listed its cells once.

**Fix.** An admission with the policy `isolate` waits for the migration, and a migration waits for a job with `is_isolating`. Each stores its record before it reads the other's. A run that ends with a cell which it has not listed fails, and leaves the moves paused. That covers `cell add` too.

**Rejected.** Waiting for the scheduler's admissions in memory: another controller can serve `cellshift migrate`.

**Cost.** `cellshift migrate` fails after a minute if a database is still being built.

**Test.** `isolate-during-migration-repeats-backfill.sh` and `cell-added-during-migration-is-skipped.sh` in `test/bugs/core`.
