# A materialized view's refresh blocked residents, and the purge left its rows

**Found by** the independent check of the documented limits.

**Symptom.** A resident's reads failed during a 12 s refresh of a view without a unique index. After a purge, the old cell's view still had the tenant's rows.

**Cause.** The mover's refresh had no time limit, and no cleanup refreshed a view.

**Fix.** On a cell that owns tenants, a blocking refresh is cancelled after 2 s and not repeated, and the cutover waits with the remedy. A purge or an abort refreshes the views after its deletions. Refusing every view without a unique index was rejected, since most small ones have none.

**Cost and limits.** A purge takes longer. A view that cannot be refreshed so keeps the rows, and the mover logs a warning.

**Test.** `materialized-views/view-refresh-blocks-residents.sh` and `materialized-views/view-keeps-rows-after-purge.sh` in `test/bugs`.
