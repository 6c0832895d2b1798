# Any role could freeze a tenant

**Found by** the independent check of access. A role without grants took the freeze's advisory lock, and the tenant's writes failed for as long as it liked.

**Cause.** Advisory locks have no privileges. A secret key does not help, because `pg_locks` shows it, and revoking the functions would break applications.

**Fix.** Each second the controllers terminate, and log, the sessions that hold or request that lock exclusively without being members of the installing role. A write waits for longer than that.

**Limit.** A role that reconnects and locks again still delays writes, until the operator disables it. A prepared transaction has no session to terminate.

**Test.** `test/bugs/access/role-without-grants-freezes-tenant.sh`.
