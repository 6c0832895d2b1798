# A registered cell got no share of a nearly exhausted sequence

**Found by** an independent test. A migration removed `CYCLE` from a sequence that one cell had used to 99.5%. The other cell got no share, and repeated its IDs.

**Cause.** A cell with ample room of its own got no share of the last 1/64 of a range. `cell add` refuses such a cell, but a registered one cannot be refused.

**Fix.** A registered cell gets a share unless less than 1/65536 is left, which is 32,767 `integer` values.

**Cost.** That cell now reaches the end of the type together with the others.

**Not covered.** The last 1/65536, where a share would stop the cell's inserts within moments. `TestExhaustedInt4DoesNotOverflowOtherCells` requires that they continue, and `exhausted-sequence-without-share-repeats-ids.sh` shows the repeated IDs.

**Tests.** `TestRegisteredCellGetsShareOfNearlyExhaustedSequence`, `test/bugs/sequences/exhausted-sequence-of-registered-cell-repeats-ids.sh`.
