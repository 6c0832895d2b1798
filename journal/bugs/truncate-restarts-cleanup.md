# A neighbour's TRUNCATE restarted a purge or an abort

**Found by** an independent test. If the `TRUNCATE` recurred faster than the cleanup's vacuum finished, the move stayed in `purging` or `aborting`.

**Cause.** The cleanup used the replication's check of the catalog, for which a table's new file is a change.

**Fix.** A cleanup ignores a change whose only effect is a new file. It ends with a deletion by key, which finds the rows that a rewrite has moved.

**Cost.** After such a change, each periodic check of that cleanup also reads the tables' file numbers.

**Test.** `TestNeighbourTruncationDoesNotRestartACleanup`.
