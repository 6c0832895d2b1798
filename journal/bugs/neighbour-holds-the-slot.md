# A neighbour's open write silently cost the verification

**Found by** a review, with a script. One uncommitted update pinned the slot's `restart_lsn`. At the WAL budget the slot was dropped, and every chunk was verified again.

**Cause.** PostgreSQL retains the log from the start of the oldest open write transaction. Nothing named it.

**Fix, in part.** From a quarter of the budget the status and the log name the transaction, and from two thirds `--cancel-writers-after` ends it.

**What cannot be kept.** A new slot waits for the same transaction, so no slot can replace the old one without a gap. Nothing but the log shows a deletion in that gap, so no chunk is provably equal afterwards.
Cancelling a neighbour by default, or exceeding the budget, would break the promise to the other tenants.

**Wrong guess.** The slot's `catalog_xmin` did not equal the holder's transaction ID, so the mover names the oldest writer, if the reader has acknowledged most of the retained log.

**Cost.** One read of `pg_locks` per second and job, only above a quarter of the budget.

**Tests.** `TestNeighbourThatHoldsTheSlotIsNamedAndCancelled`. `test/bugs/replication/neighbour-transaction-voids-verification.sh` is an expected failure.
