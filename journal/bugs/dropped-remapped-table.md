# Dropping a remapped table ended the revert

**Found by** an independent test. After a migration had dropped one shifted table, reverse replication and every revert failed with "renamed or dropped during the move".

**Cause.** `cellshift.key_mapping` followed renamings, but not drops.

**Fix.** The fence records the name of a dropped table that has a mapping, and a mover omits that mapping while no table has the name.
The first version set the offset to 0. An independent test then rebuilt a table, with the drop and the renaming in separate transactions, and the revert kept its shifted IDs.
Ignoring every mapped table that the schema lacks was rejected: a renaming that the mapping has missed would then leave IDs unshifted without an error.

**Cost.** Two statements on a small table in each installation of the fence.

**Not covered.** Dropping only the key column.

**Tests.** `test/bugs/remap/revert-fails-after-remapped-table-is-dropped.sh`, `rebuilt-remapped-table-loses-mapping.sh`.
