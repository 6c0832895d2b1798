# A remap shifted IDs of shares after a cell was added again

**Found by** an independent test. After `cell remove` and `cell add` of an unrelated cell, a remap turned ID 8589934596 into 18589934596. After recoveries, remaps failed because the IDs did not fit.

**Cause.** One value, the ledger's base, both invalidated the shares below it and bounded the IDs that a remap shifts.

**Fix.** The ledger and each share have a second value for the remap. It does not rise for IDs that a share explains: those of a cell that has one, or of a removed cell that returns under its name.
Keeping the first base for good was rejected, because a database that is added later, or loaded after `cell add`, can have colliding IDs above it.

**Cost.** A nullable column in `cellshift.sequence_share`, and the names of removed cells in the ledger.

**Not covered.** A database that returns under another name, and a base that an earlier release has raised.

**Tests.** `TestRemapBaseStaysBelowIDsOfShares`, `test/bugs/remap/remap-after-second-cell-add-shifts-ids-of-shares.sh`.
