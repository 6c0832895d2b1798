# A session's state was attributed to the wrong tenant

**Found by** the independent check of clients.

| How it showed | Cause | Script in `clients/` |
|---|---|---|
| A listening worker got FATAL 40001 when a tenant moved for which it had only taken `pg_advisory_xact_lock`. A regression. | Any advisory lock of a pinned session counted as state. | `worker-session-ends-when-earlier-tenant-moves` |
| A function's session lock under `SET LOCAL` survived the move, so it had two holders. | The router found the lock when the pool recalled the backend, and recorded the tenant of that moment: none. | `function-lock-of-local-tenant-survives-move` |

**Fix.** After a transaction that can take a *session* lock, also through a function, the router asks the backend whether it holds one, and only then records the tenant.
State that a recall finds belongs to the last tenant of the lease.

**Cost,** not measured. One round trip after each transaction that reaches such a function or opaque code.

**Rejected.** Only remembering the lease's tenant: a busy client is never recalled, and can serve many tenants before the lock is found.
