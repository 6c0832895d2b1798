# A cancelled neighbour got an error that is not retryable

**Found by** the independent check of the core. Tenant 2 had inserted a child before its parent, and got `08006` when `--cancel-writers-after` ended it for tenant 1.

**Cause.** A row without a known owner takes the lock of every moving tenant, but the router expected cancellations only for the moving tenant's sessions.

**Fix.** It expects them for the whole cell.

**Not fixed.** A direct connection gets `57P01`. Only termination ends a transaction that is idle, and PostgreSQL has one SQLSTATE for that. Taking the tenant's lock at the commit would need no termination; that redesign was not tried.

**Test.** `test/bugs/cutover/cancelled-neighbour-is-not-retryable.sh`.
