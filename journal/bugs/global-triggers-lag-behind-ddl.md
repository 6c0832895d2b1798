# The triggers of global tables lagged behind a migration

**Found by** an independent test.

**Symptoms.**
- A user was deleted just after a migration had added the first foreign key to it. The replica's rows dangled, or the replica stopped.
- A deletion right after a table had been replaced by a copy was not logged, and stopped the replica.
- After a key was widened to `bigint`, open connections got `42804` for every sign-up, and `23503` for a reference to a new user.

**Cause.** Only the controllers installed these triggers, seconds after the DDL. Their source had no column types, so the last case was never repaired.

**Fix.** The event trigger adapts them in the migration's transaction (`features/global/ddl.sql`). It marks a table as referenced, gives a replacement table its predecessor's triggers, tombstones and reserved keys, and discards the sessions' cached plans.
That is not enough, because the home is migrated last. So a replica also reads its own foreign keys from the catalog, runs their actions for a deletion that the home has logged without a tombstone, and lets a deletion wait while only its own table is replaced.

An independent test found two regressions. Moving the tombstones and reserved keys lost them when the replacement was reverted or unrelated, so both tables have them now.
Running the action during the migration deleted tenants' rows whose parent the home inserted again, so it waits for the end.

Rejected: refusing all deletions while a migration is open, which can take hours. Generating the triggers in SQL, which needs the tenancy rules.

**Open.** Between a replica's run and the home's, the home accepts a deletion that a new `NO ACTION` key would refuse. The replica then stops with a conflict.

**Cost.** A batch with deletions has two more statements on the replica for each table. `ALTER TABLE` took 9.5 ms before and after.

**Tests.** `internal/feature/global/ddl_test.go`, and in `test/bugs/global-tables`: `deletion-after-first-foreign-key-skips-cascade`, `deletion-after-global-table-swap-stops-replica`, `widened-key-of-global-table-fails-writes`.
