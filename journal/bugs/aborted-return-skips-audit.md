# An aborted return left the old copy without an audit

**Found by** the independent check of histories.

**Symptom.** A move back to the previous owner was aborted during the copy audit. After a move to a third cell, only a waiver could purge the first copy.

**Cause.** The return had taken over the reverse job, so its abort interrupted the audit. A later move waits only for a running one.

**Fix.** The end of the abort starts that audit again.

**Rejected.** Restarting every interrupted audit at the next move would also delay moves after a migration or an outage of the previous owner.

**Cost.** The audit reads the tenant again, and follows a gap in the log.

**Test.** `test/bugs/purge/aborted-return-lets-onward-move-skip-audit.sh`.
