# The copy audit and the purge stalled a cell

**Found by** [the measurements on virtual machines](../writeback.md).

**Symptom.** On a disk of 3,000 operations a second, all commits waited for up to 4.4 s.

**Cause.** A range is sized by the tenant's bytes, and one statement can touch a page for each of its rows. Each evicts a dirty page, whose asynchronous write does not slow the statement, and the WAL's flush waits behind them. Every charge and counter came after the statement.

**Fix.** On a cell with clients, the statement paces itself to 1,000 loaded pages a second, from its session's own counters. It does not sleep while a session waits for a table lock, or after a minute.

**Measurement.** No such disk was available, so a preloaded library modelled one: each page whose writeback a backend starts takes 1/3,000 s, and a flush waits for that queue. The tenant had 25,000 rows, one on each page, with 16 MB of `shared_buffers`. In two runs of the purge on an overloaded machine, a neighbour's longest write fell from 704 and 567 ms to 169 and 134 ms; it was 130 ms without the model. That is the mechanism at a sixth of the reported size. The audit's stall was not reproduced, and the original benchmark was not repeated.

**Rejected.** A charge for the pages after each statement leaves the burst within it. Ranges of a few hundred rows would multiply the scans of a table that no index divides.

**Cost.** A stream reads at most 8 MB/s outside `shared_buffers`, and holds its snapshot longer. That purge took 96 and 102 s instead of 83. The pages of indexes, the search for referrers and the deletion of orphans are not paced.

**Test.** `TestStatementIsPacedByThePagesThatItLoads`.
