# A restored target issued the IDs of a promoted copy again

**Found by** the tester of the operator's tools. A move's target was restored from files that preceded the move, and `move revert --accept-lost-writes` promoted the old copy. The target then gave a resident 100 of 100 IDs that the copy held.

**Cause.** Only a move's source got new shares at its next restart. Reverse replication copies the target's IDs away too.

**Fix.** The ledger records both cells of a move. A server that has lost an arrival gets its shares before its confirmation, as one that has lost a departure did.

**Rejected by reasoning.** New shares at the promotion would come too late, since residents insert from the restore on.

**Cost.** One share per sequence at the first restart after a move to the cell.

**Remainder.** The new shares need a controller, as in `share-after-recovery.md`.

**Test.** `test/bugs/sequences/restored-target-reissues-ids-of-promoted-copy.sh`.
