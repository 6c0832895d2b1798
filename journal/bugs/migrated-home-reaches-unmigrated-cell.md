# The home's migration deleted rows of unmigrated cells

**Found by** an independent test.

**Symptom.** A migration repointed comments and deleted duplicate users. Tenants outside the home lost those comments, and the command exited with 0. A type conversion failed on a replica.

**Cause.** The home was migrated first, and its changes were replicated to cells that had not had their run.

**Fix.** [The home is last](../migration-order.md), and a replica compares an altered table only after the migration. A deletion of the home's run does not cascade on a replica: a remaining reference is a conflict.

**Test.** `test/bugs/global-tables/migration-of-home-reaches-unmigrated-cell.sh`, `TestUnmigratedHomeDoesNotUndoTheRunOfAReplica` and `TestMigratedDeletionDoesNotCascadeOnAReplica`.

**Cost.** See [the decision](../migration-order.md#cost).
