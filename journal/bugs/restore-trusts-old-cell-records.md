# A restore used less than the cells knew

Found by the independent check of the operator's tools. The scripts are in test/bugs/operator.

**An unfinished migration was forgotten** (`restore-forgets-unfinished-migration`, `recovery-without-backup-forgets-unfinished-migration`). A tenant then moved from an
unmigrated cell to a migrated one, and was never backfilled. The backup lacks the migration's record. Adding it would not help an older backup, or a recovery without one.
So `restore`, and the first `cell add` of a database, read `cellshift.open_migration` and pause the moves. The cost: a cell that was unreachable during
`migrate --end`, or a clone from the time of a migration, pauses them needlessly until that command is repeated.

**A rebuilt cell kept its old ID** (`restore-rejects-rebuilt-cell`), so routers refused it, and so did `cell add`. Taking over the new ID would also accept another
installation's cell of the same name. The restore omits the cell instead, with a warning, and `cell add` registers it like any newer cell.

**A changed password made the backup useless** (`restore-refused-after-password-rotation`), as did a decommissioned server. The refusal is right, since that cell can own any tenant,
but it had no remedy. A flag with a new DSN would not cover a cell that is gone. `--without-cell` covers both: the other cells' seals show which tenants have left, and those get no route until `cell add`.
The finder's script could not know the remedy, so it now follows the printed one and also checks the route and the data.

Reading the code for this showed that a backup with an open commit to a removed cell opened a session with an empty DSN. That step is now skipped for a removed cell, and refused for an omitted one. No test reaches it.
