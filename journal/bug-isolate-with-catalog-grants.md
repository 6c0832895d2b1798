# Isolation fails for a role without superuser that has grants in pg_catalog (open)

**Found by** the independent check of the fixes.

**Symptom.** With the documented role, `--on-collision isolate` fails: `permission denied for function pg_replication_origin_create`. Nothing is lost.

**Cause.** The dump has the grants on functions of `pg_catalog`, which only a superuser can repeat in the new database.

**Not attempted.** Omitting those entries would also omit revocations from `PUBLIC`, so a fix must tell the two apart.

**Test.** `test/bugs/migrations/isolate-fails-on-grants-of-prepared-role.sh`, an expected failure.
