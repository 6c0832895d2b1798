# A tenant had a complete copy, no owner, and no remedy

- **Found by** the independent checks of documented limits and administration. After the restore of a target, `move revert` retried without end. A cutover to a cell that a backup lacked stayed open for good, while `cell list` said `ok`. Reading the code showed the same for a seal without a drain record.
- **Cause:** only `restore` decided the attempts of a lost authority, and only drained ones. No command could make an old copy the owner.
- **Fix:** `cell add` decides such attempts too, and both roll back one that is not drained (spec/restore.pml). A move from an owner that has lost the tenant fails at once, and names `move revert --accept-lost-writes`. That gives the old copy a drain record, commits, and activates it, so the usual corrections finish it after a crash. A purge marks the copy before its first deletion, and a marked copy is refused. `cell list` reports a copy without a route.
- **Why a flag:** a later recovery of the owner would keep more writes, and only the operator knows whether one is possible.
- **Limits:** the promoted copy can have a part of the last reverse round, and its `tenant` sequences stay exhausted, because their saved positions would repeat numbers.
- **Tests:** under test/bugs, `recovery/revert-of-lost-move-never-ends.sh`, `old-copy-is-promoted-after-restore.sh`, `recovery/restore-strands-cutover-to-newer-cell.sh`; `TestOldCopyIsPromotedAfterItsOwnerIsRemoved`, `TestPartlyPurgedCopyIsNotPromoted`.
