# A cell from a schema dump kept a migration's initial range

**Found by** an independent test. The schema was dumped within 10 s of a migration that created a sequence, as `rails db:migrate` does. A cell made from it got no share, and repeated another cell's IDs.

**Cause.** Limits counted as dumped only between the lowest and the highest share. An initial range lies below the shares, so it counted as the application's declaration, and the sequence as exhausted.

**Fix.** On a cell that has never limited the sequence, any last value that the ledger has passed is a dumped one, unless it is a type's or the declared one.
If the ledger does not know the sequence yet, the other cells are reconciled first.

**Cost.** One more pass over the other cells, only for a new sequence that has a `MAXVALUE` and no range.

**Test.** `TestCellFromSchemaDumpWithInitialRangeGetsOwnShare`.
