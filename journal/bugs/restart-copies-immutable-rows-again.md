# Each restart of a job copied all immutable rows again

**Found by** an independent test. After a mover's restart, no round ran until every copied `immutable` row had been compared and the whole table had been read again. The status showed no lag.

**Cause.** A run could not tell whether it had missed a change of such a table. Chunks have signatures for that, and shared tables had none.

**Fix.** `cellshift.shared_table_copy` records each table's signature, and the key up to which it is copied. The signature is a chunk's: it changes with the ledger, a failover, DDL and `move verify`.
A reverse job that reuses a record still reads the table once before a revert, since it can have omitted colliding rows.
A `synchronized` table, which only a stored file of an earlier release has, is still refreshed each time, because a migration can change its copies without a log.

| Immutable rows | From the restart to the next round, before | After |
|---|---|---|
| 40,000 | 4 s | 2 s |
| 400,000 | 74 s | 4 s |

Each figure is one run on a loaded machine, and includes the expiry of the lease.

**Cost.** One row on the target for each shared table, written once per range. A partitioned or keyless table resumes only once it is complete.

**Test.** `TestRestartedJobResumesTheCopyOfAnImmutableTable` and `TestRewriteOfAnImmutableTableRepeatsItsCopy`.
The helper `rewriteImmutableRows` imitated DDL by an unlogged write and a restart. It now also gives the table a new file, as DDL does.
