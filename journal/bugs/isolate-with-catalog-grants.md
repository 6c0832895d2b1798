# Isolation failed for a role without superuser that has grants in pg_catalog

**Found by** the independent check of the fixes.

**Symptom.** With the documented role, `--on-collision isolate` failed: `permission denied for function pg_replication_origin_create`. Nothing was lost.

**Cause.** The dump has the grants on functions of `pg_catalog`, which only a superuser can repeat in the new database.

**Fix.** A role without superuser omits a built-in function's entry if its own grant is the only difference from the initial privileges. Omitting all such entries was rejected, since that would silently drop the application's grants too.

**Cost.** The new cell lacks those optional grants until a superuser repeats them there.

**Test.** `test/bugs/isolation/isolate-fails-on-grants-of-prepared-role.sh`.
