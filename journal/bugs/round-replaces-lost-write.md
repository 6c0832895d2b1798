# A round replaced a lost write before the audit read it

**Found by** a tester, whose script for [a second loss](second-loss-of-restored-row.md) still failed after that fix.

**Symptom.** The owner lost writes in a restore. Their only copy was overwritten without a record if the restored slot repeated the key, or the tenant wrote that key or its unique value again.

**Cause.** The repeated audit withheld repairs, but it compares under the snapshots of rounds, and those came first.

**Fix.** A run whose source lacks the copy's last marker first looks up every row of the copy on the owner, and stores those that differ. Only then does it replace the ledger, so a restart repeats the comparison. That needs no audit in the authority, and so also covers an older copy.

**Rejected.** Storing what each round replaces would keep a hot row's every version, of which `move restore` offers only the last.

**Cost.** One more throttled read of the copy after a loss, while the log is spooled. Rows that the owner has changed meanwhile are stored too.

**Test.** In `test/bugs/operator`: `write-after-restore-replaces-lost-write.sh`, and `second-loss-of-restored-row-is-not-preserved.sh`, which is the tester's original again.
