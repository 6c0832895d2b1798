# A replica's run of a migration cascaded the deletion of a row that the home kept

**Found by** an independent test of the change that migrates the home last.

**Symptom.** `DELETE FROM users WHERE NOT is_confirmed` cascaded on a replica. The application confirmed the user before the home's run. Replication restored the user, but not the tenant's rows, and the command exited with 0.

**Cause.** The replica admitted the deletion with its actions before the home had decided which rows to delete.

**Fix.** `check_migrated_deletion` refuses a migration's deletion on a replica if a foreign key's action would change a row that is not global. It reads the catalog, so it includes the migration's new foreign keys.
The hint is to delete on the home, outside the migration. A key change needs no such check, because the home refuses it.

**Cost.** A migration deletes a global row with two such keys in 0.4 ms on a busy replica, including the check. Such a migration must be changed.

**Test.** `TestReplicaRefusesAMigrationsDeletionOfAReferencedRow` and `TestReplicaRefusesAMigrationsDeletionFromAPartition` in `internal/feature/global`.
