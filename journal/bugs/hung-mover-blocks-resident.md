# A hung mover without a successor blocked a resident's write

**Found by** the independent check of histories. The only mover was suspended after it had inserted an `immutable` row, and a resident's insert of the same row waited until its timeout of 20 s.

**Cause.** Only the next mover ended the transactions of a lapsed lease.

**Fix.** The coordinator ends them on the target of a job without a mover, once per lease. It changes no generation, and the cell refuses the call once a successor has arrived.

**Cost.** The resident still waits for the lease's 2 s and about one more. Without a quorum no lease lapses.

**Test.** `test/bugs/replication/suspended-mover-blocks-resident-insert.sh`.

## Its reads blocked a migration

The same check suspended a mover in a chunk's `COPY`. Another finished the move, and `ALTER TABLE` then waited for the first one's lock on the source. Reads take no lease lock, so no takeover found them.

Each session of a job now holds an advisory lock that names its mover. The coordinator terminates those that have waited for their client in a transaction for 5 s, if that mover has been silent as long. Age alone would also end a throttled copy. It costs one round trip per connection.

**Test.** `test/bugs/migrations/superseded-mover-blocks-migration.sh`.
