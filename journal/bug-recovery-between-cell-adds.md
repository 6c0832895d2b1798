# A recovery without a backup trusted the cells that it knew so far

**Found by** the independent check of the operator's commands.

**Fixed.** Between two `cell add` commands, `tenant create` gave away the key of a tenant of the second cell, which was then refused as a duplicate. It consulted only the authority. It now also refuses a key that the cell's fence reserves for an unregistered owner. Copying those rows' epochs into the authority was rejected: one can exceed the owner's own, which would then not be adopted.

**Not fixed.** A cell that was restored in the same outage, and is added first, serves a departed tenant until its owner is added. The tenant reads old rows, and its writes do not reach the owner. No fix was built. A snapshot from before the second cell existed equals a fleet of one cell, so only the operator knows when the list is complete. Where the fence does name an unregistered cell, withholding all routes would never end if that cell is gone for good, and refusing `cell add` would refuse each of two restarted cells. A fix needs a command that ends the recovery.

**Tests,** under test/bugs/operator: `tenant-create-during-recovery-takes-existing-key.sh`, and the expected failure `recovery-without-backup-opens-restored-cell.sh`.
