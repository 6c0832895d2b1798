# A move overwrote a copy that had no audit

**Found by** the independent check of the operator's tools.

**Symptom.** An audit failed, and the authority was restored from a backup before that move. A move back then deleted the row that only the old copy had.

**Cause.** The authority learned of the copy from its cell, without an audit. A purge added one in that case, and a move did not.

**Fix.** The admission of a move adds it too, so the repair preserves the rows that differ. A tenant has one audit at a time, so a move onto a second unaudited copy, while the latest copy's audit exists, still gets none.

**Test.** `test/bugs/operator/move-after-restore-overwrites-copy-with-failed-audit.sh`.

**Cost.** Such a move audits the copy.
