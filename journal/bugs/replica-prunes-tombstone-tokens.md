# A restored home made replicas repeat an old deletion

- Found by: the independent check of shared and global tables.
- Symptom: a key was deleted and inserted again. After a dump and restore of the home, the replica repeated the deletion, whose cascade removed a tenant's rows.
- Cause: after a checksum mismatch, a replica recognizes applied entries by their tokens. It pruned a tombstone's token with the other entries, but the home keeps the tombstone for 30 days.
- Fix: a replica keeps the tokens of tombstones for twice that time. The margin covers clock skew and late pruning on the home.
- Test: `test/bugs/global-tables/restored-home-repeats-old-deletion.sh`.
- Cost: one small row on each replica for 60 days for each deletion of a referenced row. Each pruning reads those rows; that time was not measured.
- Not fixed: tokens that an earlier version has already pruned stay absent, so the bug remains possible for deletions of the 30 days before the upgrade.
- A home that is restored from an old backup can have tombstones whose tokens are pruned. So after a mismatch a replica ignores those that are over 45 days old (`TestRestoredTombstoneThatOutlivesItsTokenIsNotRepeated`).
