# The package `direct` hung on a replaced primary

**Found by** the independent check of clients.

**Symptom.** After a failover from a suspended primary, a transaction blocked until its context ended.

**Cause.** A slow BEGIN was cancelled only if the tenant had left the cell. A failover keeps the route and the pool.

**Fix.** After a second, one extra connection looks for the primary. A new start time empties the pool and repeats the transaction. A plain timeout was rejected, because it would fail clients that only wait for the pool.

**Test.** `test/bugs/standbys/direct-hangs-after-failover.sh`.

**Cost.** One connection above the pool's size while a BEGIN is slow.
