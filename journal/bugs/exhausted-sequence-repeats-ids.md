# A nearly exhausted sequence got no share, and cells repeated IDs

**Found by** an independent test. An `integer` sequence was at 2.12 billion. `cell add` accepted two empty cells, and both issued ID 1. Only the controller's log had a warning.

**Cause.** With less than 1/64 of the range left, a cell that was far behind got no share, so that it would not overflow early. A cell that had a share even lost its limits.

**Fix.** A cell that has a range gets shares until the range ends, and then keeps its limits, so `nextval` fails with `2200H`. Only the sole cell gets its own limits back.
`cell add` refuses a further cell that would get no share. Widening the column lifts both.

**Cost.** A cell's inserts can fail at the end of the range although its own IDs are far lower. `cell add` reads the new cell's sequences once more.
`sequence_limit.is_exhausted` keeps the low reserve from causing a pass at each poll.

**Not fixed.** A sequence that is exhausted before a registered cell has any range of it, as when it loses `CYCLE` or its table becomes a tenant's, still gets only the warning: `exhausted-sequence-of-registered-cell-repeats-ids.sh`.

**Tests.** `TestExhaustedSequenceKeepsItsShare`, `test/bugs/sequences/cell-without-share-repeats-ids.sh`.
