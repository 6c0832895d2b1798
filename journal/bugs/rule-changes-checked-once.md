# Rule changes were checked once, and for the wrong tables

**Found by** the independent check of migrations.

**Symptom.** A cutover during `tenancy apply` let a new rule delete 100 rows. Conversely, the rule of a new, backfilled table was refused, and no printed remedy worked.

**Cause.** Only `tenancy apply` compared rules, before it stored the file. It could not tell rows that were left behind from rows derived from a copy.

**Fix.** Every installation passes the same guard, and `tenancy apply` repeats its check if an epoch has changed. A table that never had a rule blocks every move, so it is newer than any copy, and its first rule is accepted.

**Test.** `tenancy-apply-races-the-cutover.sh` and `rule-for-new-table-cannot-be-applied.sh` in `test/bugs/migrations`.

**Cost and limits.** One comparison per installation. The file is not stored atomically with the epochs: after a cutover in between, the old cell keeps its rules and replication waits.
