# A shared row lost its creator when it changed partition

**Found by** a tester's reading of the code, and reproduced by the fixer of reused keys.

**Symptom.** A job without a tenant moved a tenant's unreferenced shared row to another partition. A later move left it behind.

**Cause.** The `AFTER` trigger sees such an `UPDATE` as a `DELETE` and an `INSERT`.

**Fix.** A `BEFORE` trigger on partitioned shared tables recognizes it, since it fires for an `UPDATE` and a `DELETE` of one row version, and passes the creator to the `INSERT` that follows.

**Rejected.** Pairing the `AFTER` events of one command: a `MERGE` would give one tenant's creator to another's new row.

**Cost.** One more trigger for each write to such a table.

**Test.** `shared-rows/shared-row-that-changes-partition-stays-behind.sh`.
