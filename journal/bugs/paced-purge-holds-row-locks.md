# A purge slept while others waited for its rows

**Found by** the independent check of histories.

**Symptom.** A global deletion's cascade waited over 15 s for a row of an old copy. The replica stopped, and residents' references to new global rows failed with 40001.

**Cause.** The [pacing of a purge](audit-and-purge-stall-cell.md) sleeps inside its `DELETE`, and yielded only to waits for table locks. It assumed that nobody writes an old copy.

**Fix.** It also yields while any session is blocked by it. Yielding to every wait for a row was rejected, since a cell with one hot row would then never be paced.

**Test.** `test/bugs/global-tables/paced-purge-blocks-global-deletion.sh`.

**Cost.** The rest of that chunk is deleted at full speed.
