# A later move overwrote an immutable row that an abort had kept

**Found by** the independent check of the core.

**Symptom.** A resident's referenced row took the values of a third cell's row with the same key.

**Cause.** The fix that keeps immutable rows in an abort also kept them recorded as the tenant's copies, whichever cell the next move came from.

**Fix.** The record has the route's epoch. An import or a cleanup at another epoch first makes those rows the cell's own.

**Cost and limits.** None.

**Test.** `shared-rows/later-move-overwrites-kept-immutable-row.sh` in `test/bugs`.
