# An open deletion on the target broke the tenant's foreign key

**Found by** a tester of references.

**Symptom.** A transaction on the target deleted an unused `reference` row, the tenant then referenced it on the source, and the deletion committed after the cutover.

**Cause.** The deletion's foreign key check preceded the tenant's row, and the mover's checks see only committed records.

**Fix.** A transaction that removes such a key holds a shared lock for each importing tenant. The mover tries that lock in the round trip that lists the records, before each attempt and in the pause.

**Rejected.** `FOR KEY SHARE` in each transfer: every round would wait for the transaction, and would lock the cell's most referenced rows.

**Cost and limits.** Any such transaction delays the cutover until it ends. The check runs beside the final round, so it misses a deletion that begins between the two, of a row that only the final round references. Built-in and `local` rows take no such lock.

**Test.** `documented/open-deletion-on-target-breaks-foreign-key.sh`.

The tester of the fix found that a deletion which begins on the source before the cutover takes no lock, so a revert does not wait for it. No fix was tried. The expected failure is `documented/open-deletion-on-source-breaks-foreign-key-at-revert.sh`.
