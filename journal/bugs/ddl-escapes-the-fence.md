# DDL escaped the fence

**Found by** the independent check of the documented limits.

**Symptom.** A cutover passed an open migration that created a child table, whose rows were lost. `DISABLE TRIGGER` admitted writes on the old cell.

**Cause.** The event trigger locked the exporting tenants only for fenced tables, and left disabled triggers to the controllers.

**Fix.** It locks them for every table that can get a rule, and enables the triggers again on a cell with an import or a departed tenant.

**Test.** `new-child-table-in-open-transaction-loses-rows.sh`, `disabled-triggers-admit-write-on-old-cell.sh` and `unchecked-row-is-writable-after-purge.sh` in `test/bugs/documented`.

**Cost and limits.** An open transaction that has created a table delays cutovers. Cells without event triggers are unchanged.
