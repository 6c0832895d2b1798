# Cached sequence values made a moved tenant's IDs go back

**Found by** the tester of histories. With `CACHE 1000` and a resident's open transaction on the target, the tenant got ID 8,589,934,597 after 12,884,901,892.

**Cause.** Only `ALTER SEQUENCE` discards the sessions' cached values. If it did not get its lock, the sequence jumped without it, and nothing recorded that.

**Fix.** The jump's transaction records the sequence's filenode in `cellshift.stale_sequence_cache`. While the sequence has that filenode, each check of the shares repeats the statement, and a cutover to the cell waits. For a move the lock timeout is 500 ms, since overlapping transactions starve one of 20 ms. That request is only made if the current holders have ended within 500 ms.

**Rejected by reasoning.** Failing the grant would let an open transaction exhaust a share. Waiting for the lock without a limit would block the residents' inserts behind one long transaction.

**Cost.** Only for sequences with `CACHE`: a cutover waits for the target's transactions that have used one, and without end if ones above 500 ms always overlap. Each attempt can block `nextval` for 500 ms.

**Tests.** `test/bugs/histories/cached-sequence-values-make-ids-go-back.sh`, `TestCheckOrderFailsUntilCachedValuesAreDiscarded`.

**A regression that remains.** The tester of the fix found that each retry of two opposite moves grants new shares, about 5% of an `integer` range in 40 s. The fix stays, because the old bug needed only one move. Discarding the caches before the grant was not tried. The expected failure is `histories/waiting-opposite-moves-consume-integer-range.sh`.
