# A restored source accepted writes of a departed tenant's shared rows

The cases under "Not fixed" are taken up in [a later entry](../restored-source-fails-closed.md).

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

**The fallback was to fence nothing.** A slow search, an unreachable owner, remapped IDs, or a tie to a neighbour's row left every shared row writable, because the fence had no state for a row that is refused but never purged.
`cellshift.departed_row` is that state. Only the triggers' lookup and the contention check read it, so a purge cannot see those rows. The local search now always commits: its rows go to that table unless the owner has answered and nothing is contended.
The table also gets the rows that the tenant has on the owner, and that the backup does not assign, also for a backup during the move. Reading only the owner's assignments missed them after a purge, so its references count too. A flag in `row_assignment` was rejected by reading: each of its readers in the mover would have needed a filter.

**Its cost.** The search may take 5 minutes instead of 5 s, during which the cell serves nobody. Without the owner's answer, a row that never moved is read-only too, as is a resident's row whose key the tenant has created on the owner, until an administrator releases it. Each lookup of a shared row during a move has one more query, on a table that is usually empty.

The independent check of this fix reproduced the resident's case (`restored-source-fences-neighbours-shared-row.sh`, an expected failure). It was kept: by reasoning, both cells look the same if that row has passed from the resident to the tenant since the backup, and changed, and then a write of it is lost.

**Not fixed,** and not attempted. The search fails on an older schema, and omits a tenant that is unregistered in the backup, and a restore with memory. A row that the backup does not tie to the tenant is found only while the owner answers (`restored-source-without-owner-writes-later-shared-row.sh`, an expected failure). Nothing on the source tells that row from a resident's, so the alternatives are to stop the cell, or all its shared rows, until the owner returns; `restored-source-waits-for-hung-owner.sh` forbids the first. A change of a table's key does not convert the entries.

**Tests,** under test/bugs/operator: `restored-source-accepts-write-of-moved-shared-row.sh`, `restored-source-keeps-contended-shared-row-writable.sh`, `restored-source-fences-shared-rows-without-assignment.sh`, `restored-source-writes-shared-row-referenced-after-backup.sh`, `source-restored-to-export-writes-later-shared-row.sh` and `restored-source-fences-shared-row-without-owner.sh`.
