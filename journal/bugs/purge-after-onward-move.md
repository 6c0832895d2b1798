# A purge deleted a lost write after reverse replication had ended

**Found by** a tester, as a lead from reading the code. The fixer reproduced it.

**Symptom.** A tenant moved from cell 1 to cell 2 and on to cell 3. Cell 2 lost a row in a restore before the second cutover, and the purge deleted it from cell 1 without a record.

**Cause.** The end of the reverse job deleted the copy's ledger, whose marker is the only evidence of a loss.

**Fix.** The copy keeps its last marker, and the owner records that it has that marker. The record moves with the tenant. A purge, or a move onto the copy, that finds neither marker nor record on the owner stores the rows that differ.

**Rejected.** The marker alone expires after 30 days, and a third cell never has it. Every purge of an older copy would then keep all rows that the tenant has changed or deleted since.

**Cost and limits.** One row on the owner for each ended reverse job. A copy whose reverse job an earlier release has ended has no marker.

**Test.** In `test/bugs/operator`: `purge-after-onward-move-deletes-lost-write.sh`, `purge-after-onward-move-preserves-no-copied-row.sh`.
