# Idle asyncpg connections exhausted the pool

**Found by** an independent test.

**Symptom.** 50 idle connections that had called `prepare()` made the next query fail with `53300`.

**Cause.** `prepare()` sends Parse, Describe and Flush, and the router kept the backend until a Sync.

**Fix.** If nothing but Parse and Describe has run outside a transaction block, and the client stays idle for 20 ms, the router sends its own Sync and releases the backend. Releasing it at once would make each uncached query of such a driver queue twice.

**Cost.** One timer for each such request, and no message unless it expires.

**Tests.** `TestIdleClientReleasesBackendAfterDescribeWithoutSync` and `test/bugs/router/idle-prepare-without-sync-exhausts-pool.sh`.
