# An isolated cell that was added again became an ordinary one

**Found by** the independent check of the operator's tools, as a lead. After a recovery without a backup, a drain or a rebalance could choose an isolated tenant's database.

**Cause.** Only the authority recorded the isolation.

**Fix.** `cell add` recognizes the database by the comment from its creation. It sets the flag when the cell becomes ready, because `cellshift migrate` does not wait for an isolated cell that is being added.

**Test.** `test/bugs/recovery/recovery-without-backup-forgets-isolation.sh`.
