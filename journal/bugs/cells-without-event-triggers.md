# Migrations evaded the fence on a cell without event triggers

**Found by** the independent check of migrations.

**Symptom.** With a role without superuser, the old cell accepted a row in a new table, and an update after a swap of the owner column. Under `hide_unowned`, a later policy made a backfill see no rows.

**Cause.** Only an event trigger runs between `CREATE TABLE` and an `INSERT` of the same transaction. Revoking `CREATE` would prevent the migration, and a publication of all tables needs a superuser and stops no insert. Cellshift accepted such a cell without a word.

**Fix.** Preflight refuses a move from or to a cell without the event triggers, and `tenancy apply` refuses `hide_unowned` there if it would have to force row security. Both print the statement that a superuser runs once. A revert, and a move that has passed its preflight, are not refused.

**What failed.** A tester of the fix found that the printed statement left every move waiting for an outdated fence: the catalog digest omitted the event triggers, so no controller regenerated the trigger functions. My script had passed on a mover's cached check. The digest now has them (`added-event-triggers-leave-fence-outdated.sh`). An isolation also failed only after it had created its cell; the plan now refuses it (`isolate-without-superuser-is-refused.sh`).

**What remains.** The brief does not mention managed services, but the documents promise moves with a role without superuser, and nothing has been run on a service. So an operator can waive the check for a cell, and then has the first bug. `swapped-column-without-event-triggers.md` fixes the second.

**A second attempt at new tables.** `CREATE TABLE` with built-in types, and an `INSERT` into it, read no object that Cellshift could own. Their only hooks are event triggers, access methods and loaded libraries, which need a superuser, and privileges. `ALTER DEFAULT PRIVILEGES FOR ROLE app REVOKE INSERT ON TABLES FROM app` does refuse the script's insert. But it also refuses every temporary table and every migration that fills its new table, and the migration's usual `GRANT` to the application's role opens the table again. Removing the waiver would end the bug, and with it every move on a service without event triggers, which the documents promise.

**Test.** `migrations/move-without-event-triggers-is-not-refused.sh` and `hide-unowned-without-event-triggers-forces-later-policy.sh`. `new-table-without-event-triggers-is-unfenced.sh` sets the waiver, and is expected to fail.

**The purge deleted such a row silently,** found by the fixer of this bug. No new way to refuse the write was found. But the first registration of an owned table on such a cell, or a purge that precedes it, now counts as a migration's write to each old copy. The purge then compares the copy with the owner, which must be reachable, and preserves the rows that differ. The tests are `purge-deletes-unfenced-row-of-new-table.sh` and `purge-deletes-unfenced-row-of-fenced-table.sh`.
