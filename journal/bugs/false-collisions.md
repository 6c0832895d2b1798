# A move failed on a collision with a migration's row, or with another move's outdated copy

**Found by** the independent check of the documented limits.

**Symptom.** A backfill that inserted a shared row for each tenant failed the move. So did the transfer of a project between two tenants that were moving to one cell.

**Cause.** Every conflicting row that was not the import's own counted as a resident's.

**Fix.** The fence records the shared rows that `cellshift migrate` inserts, and a job assigns to its copy those that only the copy references. A collision with the copy of another tenant of the same source is retried, since the source's own constraint proves that row outdated. The first version only retried, so two tenants that had exchanged rows blocked each other. Such a round now commits its deletions first. That did not suffice for parent rows, whose keys stay claimed until their move restarts, so a collision with such a claim fails the move after 30 s.

**Cost and limits.** If two tenants exchange unique values, both moves wait until the operator aborts one. The transfer of a parent row still fails the receiver's move, unless the other move restarts in time.

**Test.** `shared-rows/migration-with-shared-row-fails-move.sh` and `replication/transfer-between-moving-tenants-fails-move.sh` in `test/bugs`; `TestRowChangesOwnerBetweenTwoMovingTenants`.
