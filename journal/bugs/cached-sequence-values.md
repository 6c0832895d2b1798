# Cached sequence values made a moved tenant's IDs go back

**Found by** the tester of histories. With `CACHE 1000` and a resident's open transaction on the target, the tenant got ID 8,589,934,597 after 12,884,901,892.

**Cause.** Only `ALTER SEQUENCE` discards the sessions' cached values. If it did not get its lock, the sequence jumped without it, and nothing recorded that.

**Fix.** The jump's transaction records the sequence's filenode in `cellshift.stale_sequence_cache`. While the sequence has that filenode, each check of the shares repeats the statement, and a cutover to the cell waits. For a move the lock timeout is 500 ms, since overlapping transactions starve one of 20 ms. That request is only made if the current holders have ended within 500 ms.

**Rejected by reasoning.** Failing the grant would let an open transaction exhaust a share. Waiting for the lock without a limit would block the residents' inserts behind one long transaction.

**Cost.** Only for sequences with `CACHE`: a cutover waits for the target's transactions that have used one, and without end if ones above 500 ms always overlap. Each attempt can block `nextval` for 500 ms.

**Tests.** `test/bugs/sequences/cached-sequence-values-make-ids-go-back.sh`, `TestCheckOrderFailsUntilCachedValuesAreDiscarded`.

## Waiting opposite moves used up `integer` ranges

The tester of the fix found that each retry of two opposite moves granted new shares, about 5% of an `integer` range in 40 s. A preparation now discards the target's stale caches first,
and grants no share for the order while that fails. The test is `sequences/waiting-opposite-moves-consume-integer-range.sh`.

## Overlapping users prevent the cutover (open)

In `sequences/overlapping-users-of-cached-sequence-prevent-cutover.sh`, a transaction commits only when the next one holds the sequence's lock, so no lock timeout is long enough.
Only a session itself can discard its cache without that lock. These ways to do so in the trigger before an insert were rejected by reasoning, and none was built.

| Way | Why not |
|---|---|
| `DISCARD SEQUENCES` | It also discards `currval` of every sequence, in the middle of a transaction. |
| `nextval` until the cache is empty | It changes `currval`, so `INSERT ... VALUES (currval(...))` stores a wrong ID. |
| `setval` without `is_called` | It races with other sessions' `nextval`, and can repeat their values. |
