# The authority forgot how a tenant had reached its owner

- **Found by** the independent checks of ownership and administration. After a rollback, an owner that was restored from before its arrival served old rows. After `restore`, `move revert` went to an earlier owner. A cell that was restored from before `cell add` made a departed tenant a duplicate.
- **Cause:** a rollback replaced the only record of the last move, the previous owner was guessed from the order of a list, and a purge erased the former owners.
- **Fix:** the record keeps the arrival (cell, epoch, previous cell) and the former owners. A row from before the arrival is sealed, a later one is reinstated through any number of rollbacks, and an unregistered root row on a former owner is sealed as an old copy.
- **What failed:** the first version kept the previous owner only in the authority. The check of this fix lost it by adding a removed owner again, and by a recovery without a backup, after which no command promoted the old copy. Each seal now records its epoch on the cell, and a revert or promotion reads that (`replication/revert-refused-after-owner-is-added-again.sh`, `old-copy-is-not-promoted-after-recovery-without-backup.sh`).
- **Cost and limits:** a revert is refused, with `move start` as the remedy, if an earlier release has made the move, and its record is lost or replaced. A sign-up that reuses a departed key on a cell without a fence is also taken for an old copy; its audit preserves the rows.
- **Tests:** under test/bugs, `cutover/rollback-disables-sealing-of-outdated-owner.sh`, `restore-from-before-cell-add-unroutes-tenant.sh`, `recovery/revert-after-restore-moves-to-wrong-cell.sh`; `TestRollbackKeepsTheArrival`.
