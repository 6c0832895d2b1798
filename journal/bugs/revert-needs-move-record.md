# A revert was refused for a move that the authority had lost

**Found by** the independent check of the operator's tools. After the restore of a backup from before a tenant's first move, `move revert` said that it had no move. `move start` works, but does not restore remapped IDs.

**Cause.** The command required the record of a move before it asked the cells for the previous owner, although it takes only limits from that record.

**Fix.** An old copy suffices. The cells must still show that it is the previous owner's. There is no cost.

**Test.** `test/bugs/recovery/revert-refused-for-move-after-backup.sh`.
