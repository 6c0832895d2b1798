# One cell's share passed another cell's limit

**Found by** an independent test of the fix for exhausted sequences. After a migration had widened a key on one cell, a cell that still had `integer` got no further share, and its inserts failed at 4% of the range. So did a shard whose `MAXVALUE` lay below another's `MINVALUE`.

**Cause.** A grant was sized by its own cell's limit, but raises the high-water mark of all.

**Fix.** The ledger records the limit that all cells accept, and raises it once each has reported a wider one. Grants stay below it while 1/1024 of its range is left. `cell add` refuses a database whose IDs are above it already.
Recording only the narrowest cell was rejected: when that cell is widened, it gets a wide share before the next one has reported.

The first version waited for every cell in the ledger. An independent test showed that one which `cell remove --force` had not reached kept the shares narrow for good, so only registered cells count.

**Cost.** One number for each sequence in the ledger. A widened cell has small shares until the last cell is widened.

**Tests.** `TestSharesStayNarrowUntilEveryCellIsWidened`, `TestNewCellReportsValuesAboveLimitOfAnotherCell`, and the scripts `widening-on-one-cell-stops-inserts-on-other` and `disjoint-declared-ranges-stop-inserts`.
