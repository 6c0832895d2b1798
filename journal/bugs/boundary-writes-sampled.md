# Writes beside the tenant were sampled at a gate

**Found by** the independent check of the documented limits.

**Symptom.** A tenant of three rows lost a child with a NULL owner that committed while the cutover waited for it. So did an upload without a parent, the first row of a new polymorphic type, and a write to a `reference` table. A neighbour's late foreign key passed the cutover, or blocked an abort or a revert. A subclass's rows, and an extension's table, stayed behind.

**Cause.** No round reads a row that is not the tenant's. The gates searched 100,000 such rows or a table's last pages, the pause compared 2,000 keys, and a gate stays valid for 15 s. The final round skipped the search for referrers of joining rows, and no round searched the target. Preflight knew a type only if it was named after a table.

**Fix.** The fence records these writes in `cellshift.boundary_write`, under the tenant's write lock, and refuses them after the seal and on a copy. A gate and a check inside the freeze read the recorded rows as they are then, and delete the records of harmless ones. The samples are deleted. Every round searches both cells for referrers of new keys. Preflight refuses every undeclared type, and an extension's table that can have tenants' rows. `to: none` takes `when`, and declares rows that may lack a tenant.

**Rejected.**
- Refusing the write during the export: a row often lacks its owner only until the transaction's next statement.
- Repeating the chunks' checks for a recorded table: steady harmless writes would prevent every cutover.
- Locking the tenant for other sessions' writes to `reference` tables: each long transaction would delay the cutover. Such a write that misses the freeze equals one after the cutover.
- Recording only on the source. An existing test showed that the pause must also notice a change on the target.

**Wrong guess.** The search on the target found the resident's reference, and the cutover still passed: the finding named the target's tables, so no check of a source table was reset.

**Two faults of this fix,** found by the independent check of rows. The guard still evaluated a foreign key that a migration had dropped, so a backfill of the retyped column failed (`migrations/dropped-foreign-key-fails-backfill`); binding now omits such a reference. And only a gate deleted records, so they accumulated during reverse replication; a mover now checks them every 10 s.

**Cost.** While a cell has a move or a copy, each new reference between owned tables takes a lookup of the referenced row's owner, and each write to a `reference` table a record. `reference` tables, and `local` tables with a foreign key to an owned one, get triggers. The pause has one more query on each cell beside the final round, and one more round trip, eight instead of seven in the lockstep test, if that round changes a table whose rows other owners can reference. That read must precede the round's commit on the target. Searching for the referrers of all changed rows would save it, but reads every own referrer of a busy row inside the pause. A tenant's write of a row without an owner, or to a `reference` table, now delays its cutover until the operator acts. Not measured.

**Test.** `internal/cell/fence/boundary_test.go`, and in `test/bugs/documented`: `row-without-tenant-*`, `null-owner-*`, `late-n*`, `polymorphic-*`, `reference-row-*`, `row-joining-*`, `*-foreign-key-blocks-*`, `new-key-adopts-*`, `extension-table-*` and `recorded-writes-*`.

**Open.** A row without an owner from before the move, or from a session that names no tenant, stays unless it references the tenant or has an undeclared type. A revert does not search for residents' dangling references.

**A fault of this fix.** The pause now reads the target twice at once, and its pool often had one connection, so a login added eight round trips or timed the attempt out.
`TestPauseTakesSevenRoundTripsOfTheMover` needed up to ten cutovers, and failed once. The mover now opens or renews the pause's connections just before each attempt.
