# A standby served a read of a new sequence

**Symptom.** For up to 3 s after `CREATE SEQUENCE`, `SELECT *` from it could run on a standby, whose position is up to 32 values ahead.

**Cause.** The router chose the server by an analysis that preceded the migration.

**Fix.** The replay barrier's query on the primary also returns the [code version](../catalog-version.md). If the analysis is older, the read runs on the primary.
A transaction that is already on a standby waits for the analysis. The barrier also returns the cell's time, since during a series of migrations the versions may never be equal.

**Rejected.** Failing that transaction at once would let any migration abort all reports. An analysis by the router itself would be one for each router and migration.

**Cost.** No round trip. The barrier's query took 90 to 100 µs instead of 26 to 57 (pgbench, three alternating runs, PostgreSQL 18, loaded machine), and concurrent reads share it. The primary serves the reads for about 3 s after each migration, and throughout a series of them.

**Tests.** `sequences/standby-read-of-new-sequence-returns-future-position`, and `TestPositionOfNewSequenceIsNotReadOnStandby`.
