# Dropping a remapped table ended the revert

**Found by** an independent test. After a migration had dropped one shifted table, reverse replication and every revert failed with "renamed or dropped during the move".

**Cause.** `cellshift.key_mapping` followed renamings, but not drops.

**Fix.** When the fence forgets a dropped table whose name no other has taken, its offset becomes 0. Until then a mover reads it as 0.
Ignoring every mapped table that the schema lacks was rejected: a renaming that the mapping has missed would then leave IDs unshifted without an error.

**Cost.** One statement on `key_mapping` in each installation of the fence.

**Not covered.** Dropping only the key column.

**Test.** `test/bugs/remap/revert-fails-after-remapped-table-is-dropped.sh`.
