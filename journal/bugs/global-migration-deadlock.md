# A migration of a global table deadlocked with a write that awaited a row

**Found by** the independent check of the operator's tools.

**Symptom.** In five of six migrations under load, `ADD COLUMN` blocked a replica's table for 5 s.

**Cause.** A write that awaits a global row holds a lock on its table. The migration waited for that write, and the replicator for the migration. The write looked only at the replicator's direct blockers.

**Fix.** It follows the blockers transitively, and gets 40001 after 300 ms. Polling without the lock was rejected, since an earlier statement of the transaction can hold it too.

**Test.** `test/bugs/global-tables/global-migration-deadlocks-with-reference-wait.sh`.

**Cost.** That transaction must be retried, as before.
