# A move overwrote a copy that had no audit

**Found by** the independent check of the operator's tools.

**Symptom.** An audit failed, and the authority was restored from a backup before that move. A move back then deleted the row that only the old copy had.

**Cause.** The authority learned of the copy from its cell, without an audit. A purge added one in that case, and a move did not.

**Fix.** The admission of a move adds it too, so the repair preserves the rows that differ. At first it added none while another copy had the latest audit. An older copy now gets one with an earlier epoch, and its interrupted one is resumed. An abort removes that audit, so that the purge starts its own.

**Test.** `test/bugs/recovery/move-after-restore-overwrites-copy-with-failed-audit.sh`, and `move-onto-older-copy-after-restore-skips-audit.sh` beside it.

**Cost.** Such a move audits the copy.
