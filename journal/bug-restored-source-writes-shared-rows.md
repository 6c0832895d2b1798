# A restored source accepted writes of a departed tenant's shared rows

**Found by** the independent check of the operator's tools. A source was restored to a time before a move, and confirmed. It acknowledged a change of a shared row that had moved, which the owner never got.

**Cause.** The restore removed the move's assignments, and the forced seal wrote only the tenant's state.

**Fix.** Before that seal, the controller assigns the rows that the restored tenant references. No application can write an unconfirmed server that shows a departed tenant, so it needs none of a move's waits.
It is one transaction. The mover's scan was not used: it commits before it checks for other tenants, and a seal after an interruption would give a neighbour's rows to the purge.

**Cost.** The confirmation waits up to 5 s more for each departed tenant.

**A fault of the first fix,** found by its independent check. A row that the tenant stopped referencing between the backup and the move had never moved, but was fenced, and the purge left it only in `cellshift.copy_audit_difference`. That had wrongly been accepted as a cost.
The search now keeps only the keys that the owner has (`restored-source-deletes-released-shared-row.sh`). A resident there can have the same key, so a row of a table that tenants reference must also be assigned to, or referenced by, the tenant.

**Two more finds of the next check.**
- A hung owner delayed the cell by 5 s for each departed tenant. One timeout now skips that owner for 30 s (`restored-source-waits-for-hung-owner.sh`).
- A row that the owner had deleted counted as never moved, so a revert brought it back. The owner's assignment now proves the move (`revert-to-restored-source-revives-deleted-shared-row.sh`). By reading, that proof ends when the owner releases the assignments; one run with `--no-reverse` did not show it.

**Not fixed.** If the search takes longer, fails on an older schema, an unreachable owner or remapped IDs, or finds a tie to a neighbour's row or to one that the owner lacks, the tenant is sealed without any shared row, and the controller logs that. An unlimited search would stop the whole cell for a large tenant, and the fence has no state for a row that is refused but never purged.
The search also omits unreferenced rows that the tenant has created, a tenant that is exporting or unregistered in the backup, and a restore with memory.

**Tests,** under test/bugs/operator: `restored-source-accepts-write-of-moved-shared-row.sh`, and the expected failure `restored-source-keeps-contended-shared-row-writable.sh`.
