# A revert to an older major version changed an infinite interval

**Found by** the independent check of migrations.

**Symptom.** After a revert from PostgreSQL 17 to 15, `infinity` had become 178956970 years. Without reverse replication, preflight refused the revert that `move status` suggested.

**Cause.** PostgreSQL 17 gave the extreme binary values of `interval` a new meaning, and a round compares the bytes that it reads back. The version check did not know reverts.

**Fix.** A table with an interval at any depth is copied as text between cells on both sides of version 17, so the older server refuses the value and the job names the row. A revert may go to an older version. Text for all tables was rejected: it would change `tsquery` and `seg` values.

**Cost and limits.** Those tables are copied more slowly, and one that also has a `tsquery` or `seg` is refused.

**Test.** `migrations/revert-to-older-version-*.sh` in `test/bugs`.
