# A move crashed its target 550 times

**Found by** an independent test. The `COPY` of a 50 MB value got its backend killed for memory, which restarts the whole cell. The move repeated it without end.

**Cause.** An outage is waited for, and it reset the count of every error.

**Fix.** Each try reads the start IDs of its cells. A try that lost its connections, and after which a cell has another ID, has ended in a crash.
The crash repeats the last one if the postmaster survived and the try took under 2 minutes, or if the try made no progress within an hour.
The job backs off from the second, and a replication job fails at the fourth.

**Rejected.** Only the killed backend gets no warning 57P02, but a reset connection can lose that warning, and the first error of a try comes from any of its connections.
Progress cannot reset the count, since other chunks are copied between the crashes.

**Cost.** One statement per cell and try. A neighbour that crashes a cell four times in quick succession fails a move that is not ready. The count is lost with the mover.

**Tests.** `TestMoveWhoseStatementCrashesTheTargetFails`, `TestOnlyRepeatedCrashesAreCounted`.
