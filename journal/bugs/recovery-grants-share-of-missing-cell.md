# A recovery granted the share of a cell that was not added yet

**Found by** an independent test under load. Between two `cell add` commands of a recovery, the first cell issued the second one's IDs.

**Cause.** A share's holder has a suffix after a restart, which only the lost ledger knew, so a valid share was replaced. The new one followed the highest known share, which is where the missing cell's lay.

**Fix.** A ledger without a history of the cell adopts the suffix. Any grant that is still needed, as after a failover, first skips a gap if the cell's fence names a cell that the ledger lacks.
Withholding such grants was rejected: a cell that is gone for good would stop all inserts at the end of their shares.

**Cost.** One query of `cellshift.known_cell` in each check of the shares. The gap is 2^45 values, or an eighth of what is left of a narrow sequence, once in a recovery.

**Not covered.** A missing cell whose share lies beyond the gap: more than 34 `integer` grants, or 8,192 `bigint` ones, after the highest known share.

**Tests.** `TestLostLedgerKeepsShareThatFollowedRestart`, `TestGrantDuringRecoverySkipsSharesOfMissingCells`, `test/bugs/sequences/recovery-grants-share-of-missing-cell.sh`.

## A restored cell kept its share after a recovery

**Found by** an independent test. The authority was restored from a backup that preceded a move. When the source's files were restored later, it issued the departed tenant's IDs again.

**Cause.** Only the ledger records that a cell's next restart must replace its shares. The same test showed that a restored cell could get its latest grant again, since its request looked like a retry.

**Fix.** A restored or new ledger assumes a move for every cell that has shares. A request includes the server's start time.

**Cost.** Each cell gets new shares at its first restart after a recovery.

**Tests.** `TestFirstRestartAfterRecoveryReplacesShares`, `TestRestoredCellDoesNotGetItsLatestGrantAgain`, `test/bugs/sequences/restored-cell-keeps-share-after-recovery.sh`.
