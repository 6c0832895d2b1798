# A row without an owner stayed on the source

**Found by** the independent check of the documented limits.

**Symptom.** A tenant inserted an attachment with a NULL parent before its move, or a session without a tenant did so during it. After the cutover the row was absent, and the `UPDATE` that attached it matched nothing.

**Cause.** Only the moving tenant's own session was watched, and only during the export.

**Fix.** The fence records in `cellshift.row_creator`, at all times, which tenant has left a row with NULL in every owner column. Preflight and a cutover gate search for such rows. One blocks the move unless another tenant created it, the target has it too, or the tenancy file permits it. During an export, such a write of a session without a tenant is recorded and checked in the pause.

**Rejected.** Refusing every such row: the neighbours' unattached uploads would block all moves, and the only remedy, `to: none`, also ends the check of the tenant's own rows. Copying the rows: no rule gives them to the tenant, so no round, purge or fence would cover them.

**What failed.** The first version also refused the rows for which another check had just proposed `dangling: true`, so that remedy no longer worked. Such an entry now permits a row without a creator.

**Cost and limits.** A cell with older rows of this kind needs one `to: none` entry for each table, as three tests did. Each write to a table with nullable owner columns evaluates a NULL test, or calls a function on a cell without event triggers; this was not measured. Each gate scans such a table if its owner column has no index. The descendants of a built-in row have no creator, since that would take a lookup in every write, so the target must have all of them.

**Test.** `shared-rows/row-without-owner-or-creator-stays-behind.sh`, `child-of-row-without-owner-stays-behind.sh`, `TestRowWithoutOwnerBlocksOnlyItsPossibleCreators`, `TestCreatorOfARowIsRecordedWhileItsOwnerIsNull`, `TestWritesAtTheBoundaryAreRecorded`.
