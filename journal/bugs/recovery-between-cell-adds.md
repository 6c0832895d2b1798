# A recovery without a backup trusted the cells that it knew so far

**Found by** the independent check of the operator's commands.

**Fixed.** Between two `cell add` commands, `tenant create` gave away the key of a tenant of the second cell, which was then refused as a duplicate. It consulted only the authority. It now also refuses a key that the cell's fence reserves for an unregistered owner. Copying those rows' epochs into the authority was rejected: one can exceed the owner's own, which would then not be adopted.

**Fixed where the fence names the owner.** A cell that was restored in the same outage, and was added first, served a departed tenant until its owner was added, and those writes were lost. `cell add` now only records a cell that has restarted since its last confirmation, has tenants that the authority lacks, and names an unregistered cell in its fence. The `cell add` of the last named cell routes each tenant to the highest epoch, and then sets up the waiting cells.

| Option | Result |
|---|---|
| Refusing `cell add` | Not built: each of two restarted cells would wait for the other. |
| A command that ends the recovery | Not needed. If a named cell is gone, the operator deletes the record of the confirmation, as for any unmanaged copy. |
| The first version of the wait | It would have deadlocked with global tables, since a replica is refused until its home is ready. A waiting home now counts as registered. |

**Cost.** In such a recovery, a restarted cell's tenants have no routes until all cells that it names are added.

**Fixed where the owner had no tenant.** The fence named a cell only once that had owned a tenant. `cell add` and the monitors now write every cell's name to `cellshift.known_cell` on every cell, and the wait covers the names on any registered cell.
Only `cell remove` deletes a name: a copy of the authority's list would lose the missing cells during the recovery itself. The cost is that such a recovery also waits for empty cells, and for a removed one if a cell was unreachable at that removal. `cell add` and `cell remove` wait up to 10 s for a hung cell.

**Fixed where the owner is newer than the backup.** A snapshot from before the owner's `cell add`, or from an earlier release, equals a fleet without that cell. If no other registered cell knows it, the new authority sees the same as after a plain restart of a complete fleet, which it must route. Only the operator knows the difference.
So the table's "not needed" was wrong: restarted cells now wait for `cell add --finish-recovery` in every case, and the recorded names only check that statement.
Trusting the list of a cell that has not restarted was considered, and not built: that cell can have been unreachable when the owner was added.
The cost is one flag in each recovery with a restarted cell. Three scripts required routes without it, one of them on the same files and commands as this bug up to its `cell add`; they now pass the flag.

**The same with a backup,** found by the independent check of that fix. `restore` adopted the rows of a restored cell, although the backup lacked the owner too. It now refuses a restarted cell that owns a tenant, unless the operator passes `--trust-restarted-cells`. If both are that old, the backup cannot be used (`restore-of-backup-opens-cell-older-than-owner.sh`).

**Tests,** under test/bugs/operator: `tenant-create-during-recovery-takes-existing-key.sh`, `recovery-without-backup-opens-restored-cell.sh`, `recovery-without-backup-routes-restarted-cells.sh`, `recovery-without-backup-ends-without-lost-cell.sh`, `recovery-without-backup-opens-cell-that-names-no-owner.sh`, `recovery-without-backup-ignores-removed-cell.sh`, and `recovery-without-backup-opens-cell-older-than-owner.sh`.
