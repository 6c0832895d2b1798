# An upgrade from format version 2 failed the audit of a table without a key

**Found by** the independent check of the operator's tools. Rows that a moved tenant wrote around the upgrade never reached the old copy, and the failed audit refused the revert and the purge.

**Cause,** inferred from the code. Format version 2 logged fewer columns as such a table's key. The audit still took the table for continuously logged.

**Fix.** A table without a unique key gets no baseline after such an upgrade, so its differences are explained and repaired.

**Cost.** That one audit cannot fail for those tables.

**Test.** `test/bugs/upgrades/upgrade-fails-audit-of-table-without-key.sh`.
