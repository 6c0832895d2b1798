# A sign-up replaced the global row that a replica's run had inserted

**Found by** an independent test of the change that migrates the home last.

**Symptom.** A migration inserted a placeholder user, and referenced its key in a later transaction. A sign-up on the home got the same key in between, so the replica's tenants referenced that person. The command exited with 0.

**Cause.** `replaceMigratedRows` replaced a row that was not referenced yet, while its migration was open.

**Fix.** In a referenced table, it waits for the end of the migration. A reference from the inserting session [is refused](migration-references-generated-key.md), and one from another session ends in a conflict.

**Cost.** After such a collision, the replica receives no global rows until the migration ends. No query is added.

**Test.** `TestHomeDoesNotReplaceARowOfAnOpenMigration` in `internal/feature/global`.
