# A purge trusted the waiver of an earlier move

**Found by** the independent check of the operator's commands. After a restore of the authority, a purge ran no audit and deleted the only copy of a row.

**Cause.** A restore forgot passed audits, but kept waived ones. The tenant had returned and left again since the backup.

**Fix.** It forgets every result that allows a purge, and so does the adoption of a route that is two or more moves newer.

**Cost.** The operator repeats a waiver after a restore.

**Test.** `test/bugs/recovery/purge-after-restore-trusts-waiver-of-earlier-move.sh`.
