# A move into an empty cell scanned a table for each deleted row

**Found by** [alternating runs](../figures.md#moves-and-a-regression-into-an-empty-cell) of `bench/move empty`: 41 s, 63 s and unfinished, with writes that waited for up to 30 s.

**Cause.** A round that deletes a row searches the target for residents' rows that reference it. The indexes of those foreign keys were deferred, so `auto_explain` showed a sequential scan of the child table for each deleted key.
The rounds fell behind, and back-pressure slowed the writers. Why 16e3dae3 suffered less is not established. The first guess, that rounds waited for the index builds, was wrong: the profiled run never left `copying`.

**Fix.** The narrowest index of each such foreign key is not deferred. Omitting the search was rejected, because the cell can gain a tenant during the move.

| Run after the fix | Move, s | Copying; verifying, s | Longest write, ms | Steal, % |
|---|---|---|---|---|
| Alone | 17.0 | 11.4; 2.0 | 78 | 1.5 |
| Alone | 17.3 | 12.4; 2.1 | 78 | 3.6 |
| Two at once, with 24% of the machine idle | 62.8 | 38.9; 12.8 | 5,441 | 3.1 |
| The other of those; a time limit ended its check | 77.9 | | 5,904 | |

These runs are from another machine than the earlier ones. There, one run without the fix, with `auto_explain`, was unfinished after 120 s.

**Test.** `TestIndexOfAForeignKeyIsNotDeferred`.

**Cost and limits.** The copy maintains more indexes, and took about 2 s longer. The stalls of the two concurrent runs are unexplained, and have no test.
