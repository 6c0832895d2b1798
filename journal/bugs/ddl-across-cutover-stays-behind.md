# DDL that spanned a cutover stayed on the old cell

**Found by** two independent tests.

**Symptom.** A routed autocommit statement began before a cutover and ran `CREATE TABLE AS`, `CREATE VIEW`, `ATTACH PARTITION` or `ALTER SEQUENCE RESTART` after it. It was acknowledged, and the owner lacked its effect.

**Cause.** The event trigger checked the session's tenant only for a new sequence, and no check follows an autocommit statement.

**Fix.** Every command that changes a permanent object, except `REINDEX`, is a write of the session's tenant. `guard_ddl` takes the tenant's lock and then reads its state, before any other work of the event trigger. A refusal is the retryable `40001`. The special case for sequences is gone.

**Rejected.** The lock at the start of the command: a long query in `CREATE TABLE AS` would delay the cutover before it had written anything, and the start does not show whether the object is temporary.

**Cost.** One check per transaction with DDL and a tenant. With `cellshift_admin` that is one more call of `execute_as`. A routed `CREATE VIEW` or `DROP VIEW` took a median of 55 to 59 ms before and 65 to 73 ms after (three runs of 200 each, on an overloaded machine).

**Limit.** A command with `CONCURRENTLY` commits its first phases before the check, so a refusal can leave an invalid index or a pending detachment on the old cell, like any other error.

**Tests.** `TestDDLOfDepartedTenantIsRefused` and `TestFreezeWaitsForDDLOfItsTenant` in `internal/cell/fence`, and `TestAdminEventTriggersRefuseDDLOfForeignTenant` in `internal/cell/cellrole`.
