# A replay repeats an effect outside the database (open)

**Found by** a review, and reproduced by an independent test. One call of a function inserted two rows through `dblink` across a cutover.

**Cause.** The router replays a transaction that has written nothing on its cell.

**No fix was tried.** An application's own retry after `40001` would repeat the effect too.

**Test.** `intermittent/replay-repeats-external-effect`, an expected failure.
