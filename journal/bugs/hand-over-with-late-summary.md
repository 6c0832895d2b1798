# A hand-over trusted a late summary of the cell's code

**Found by** the independent check of the documented limits: `lastval` returned another client's ID, a new function's advisory lock was released, and a trigger's RESET lost a startup value.

**Cause.** The summary selected the checks. It can be 3 s old, missed function names in `EXECUTE`, and applied only to functions that a statement names.

**Fix.** Every hand-over reads the lock table. Sequence state is kept only if the cell confirms the summary's digest before the transaction, and any `EXECUTE` counts as a reader. Triggers and views contribute their effects.
An unconditional `DISCARD SEQUENCES` was rejected on paper: router-hand-over.md shows that it uses 1,000 IDs per insert with `CACHE 1000`.

**Cost,** not measured. One read of the lock table per hand-over. On a cell with a cached sequence, a catalog query per transaction that inherits its state.

**Tests.** In `test/bugs/documented`: `currval-*`, `hand-over-releases-lock-of-new-function` and `reset-in-trigger-loses-startup-value`.
