# A procedure that commits read a purged copy

**Found by** the independent check of the documented limits. A routed `CALL` counted its tenant's rows in a loop of transactions, and got 0.

**Cause.** Reverse replication and the purge wait for transactions. A router guards a `CALL` in a transaction of its own, and the procedure then begins any number of others.

**Fix.** The guard leaves a session-level advisory lock that names the tenant, and both wait for the running statements of the backends that have it. The next such guard replaces the lock. Until then the old copy stays as it was at the seal, which is not older than anything that the caller had seen, and the fence refuses writes to it.

| Rejected | Reason |
|---|---|
| A second guard after the call | A call that has committed just before the seal would get an error that is not retryable, in ordinary cutovers. |
| Waiting for every running `CALL` and `DO` | The first version. The independent check showed that a neighbour's endless worker then blocks the audit and the purge. |
| A session lock for which the freeze waits | A long procedure would prevent the cutover, and each attempt would stall the tenant's writers. |

**Cost and limit.** The guard reads the lock table, and a client can see the lock in `pg_locks`. A procedure that calls `pg_advisory_unlock_all` is not awaited. [A later fix](delayed-call.md) covers the time between the guard and the `CALL`.

**Tests.** `test/bugs/router/committing-procedure-reads-old-copy.sh`, `test/bugs/purge/neighbours-procedure-blocks-purge.sh`, `TestMoverWaitsOnlyForTheTenantsProcedure`.
