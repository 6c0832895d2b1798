# Migrations evaded the fence on a cell without event triggers

**Found by** the independent check of migrations.

**Symptom.** With a role without superuser, the old cell accepted a row in a new table, and an update after a swap of the owner column. Under `hide_unowned`, a later policy made a backfill see no rows.

**Cause.** Only an event trigger runs between `CREATE TABLE` and an `INSERT` of the same transaction. Revoking `CREATE` would prevent the migration, and a publication of all tables needs a superuser and stops no insert. Cellshift accepted such a cell without a word.

**Fix.** Preflight refuses a move from or to a cell without the event triggers, and `tenancy apply` refuses `hide_unowned` there if it would have to force row security. Both print the statement that a superuser runs once. A revert, and a move that has passed its preflight, are not refused.

**What failed.** A tester of the fix found that the printed statement left every move waiting for an outdated fence: the catalog digest omitted the event triggers, so no controller regenerated the trigger functions. My script had passed on a mover's cached check. The digest now has them (`added-event-triggers-leave-fence-outdated.sh`). An isolation also failed only after it had created its cell; the plan now refuses it (`isolate-without-superuser-is-refused.sh`).

**What remains.** The brief does not mention managed services, but the documents promise moves with a role without superuser, and nothing has been run on a service. So an operator can waive the check for a cell, and then has the first two bugs. Refusing the rows without an owner after a swap was rejected: it would also refuse the neighbours' backfill of the new column, and would leave new tables open.

**Test.** `migrations/move-without-event-triggers-is-not-refused.sh` and `hide-unowned-without-event-triggers-forces-later-policy.sh`. The two scripts `*-without-event-triggers-is-unfenced.sh` set the waiver, and are expected to fail.
