# Unreferenced shared rows stayed on the source

**Found by** the independent checks of the documented limits and of histories.

**Symptom.** A tenant inserted a `shared` or `immutable` row and referenced it only after a cutover. The row was absent, unless it was `shared`, younger than the move and written through a router. An onward move dropped even those, and an immutable row arrived without its children.

**Cause.** A move found shared rows only by reference, and the fence assigned a new one only during an export and only by a setting that `RESET ALL` clears.

**Fix.** `cellshift.row_creator` records the tenant of every such insert, at all times, and an import records its rows there. During an export, an insert without a tenant is attributed at its commit, by the setting or by the only tenant whose write lock the transaction holds. The mover follows the references of each created row, and requests the row unless another tenant uses a row of that component. Created immutable rows are copied by key. An immutable child table is refused if tenants also reference its parent directly.

Rejected: assigning created rows at once, because one reference to a neighbour's row would fail every later move; refusing an insert without a tenant during an export, which would fail the neighbours' sign-ups; a unique index on the records, which would make inserts of equal rows wait.

**Cost and limits.** Each insert of a shared row that names a tenant writes a record with two index entries, and each update or deletion calls one more function. A row stays behind if nothing references it and it has no creator: it is older than the records, or its transaction named no tenant and wrote no exporting one. `INSERT ... ON CONFLICT DO NOTHING` of an existing row fires no trigger. A change of the table's key loses the records.

**Test.** `documented/shared-row-*.sh`, `shared-rows/immutable-row-is-copied-without-children.sh` and `shared-rows/immutable-row-of-move-stays-behind.sh` in `test/bugs`; `TestCreatedRowsTravelUnlessANeighbourUsesThem`, `TestCreatedImmutableRowsFollowTheTenant`.
