# COMMIT PREPARED waited behind the waiters for its own locks

**Found by** an independent test.

**Symptom.** 48 writers of a row that a prepared transaction had locked held the tenant's whole pool. Each `COMMIT PREPARED` got `53300` after 30 s.

**Cause.** A prepared transaction holds locks without a backend, and its end queued like any other request of its tenant.

**Fix.** `COMMIT PREPARED` and `ROLLBACK PREPARED` have their own queue, whose first request is exempt from the tenant's limit. If the pool is full and that request has waited 100 ms, the pool opens one backend beyond its size and share.
Keeping the backend after `PREPARE TRANSACTION` was rejected, since a transaction manager can commit from another connection. A permanent reserve would halve a share of two.

**Cost.** None for other requests. While a pool is blocked, it exceeds its share by one connection for the duration of a commit, at most ten times a second.

**Tests.** `TestCommitPreparedPassesLockWaitersOfFullPool` and `test/bugs/router/commit-prepared-waits-behind-its-lock-waiters.sh`.
