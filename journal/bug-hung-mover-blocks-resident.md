# A hung mover without a successor blocked a resident's write

**Found by** the independent check of histories. The only mover was suspended after it had inserted an `immutable` row, and a resident's insert of the same row waited until its timeout of 20 s.

**Cause.** Only the next mover ended the transactions of a lapsed lease.

**Fix.** The coordinator ends them on the target of a job without a mover, once per lease. It changes no generation, and the cell refuses the call once a successor has arrived.

**Cost.** The resident still waits for the lease's 2 s and about one more. Without a quorum no lease lapses.

**Test.** `test/bugs/core/suspended-mover-blocks-resident-insert.sh`.
