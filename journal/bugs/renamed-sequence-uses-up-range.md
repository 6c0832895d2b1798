# A renaming used 8% of an `integer` range on each cell

**Found by** an independent test. After Rails' `rename_table` on three cells, moves needed `unordered_sequences`.

**Cause.** The new name has no share, so the grant took the whole distance from the sequence's start for consumption and doubled it. The position also counted as an unmanaged ID, which adds a gap.

**Fix.** Consumption counts from the applied limits, and a position inside a renamed share adds no gap.

**Cost.** None.

**Tests.** `TestRenamingCostsOneSmallSharePerCell`, and the script `renamed-sequence-uses-up-range`.
