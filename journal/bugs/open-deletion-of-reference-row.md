# An open deletion on the target broke the tenant's foreign key

**Found by** a tester of references.

**Symptom.** A transaction on the target deleted an unused `reference` row, the tenant then referenced it on the source, and the deletion committed after the cutover.

**Cause.** The deletion's foreign key check preceded the tenant's row, and the mover's checks see only committed records.

**Fix.** A transaction that removes such a key holds a shared lock for each importing tenant. The mover tries that lock in the round trip that lists the records, before each attempt and in the pause.

**Rejected.** `FOR KEY SHARE` in each transfer: every round would wait for the transaction, and would lock the cell's most referenced rows.

**Cost and limits.** Any such transaction delays the cutover until it ends.

**Test.** `references/open-deletion-on-target-breaks-foreign-key.sh`.

## Three gaps of that fix

Its tester found the first, and its fixer the others.

| Deletion | Cause | Fix | Test in `documented` |
|---|---|---|---|
| On the source before a cutover, with its commit after the revert | Only importing tenants were locked. | All moving tenants are, and only the target's lock is tried. An import also waits for earlier writers of a referenced `reference` table. | `open-deletion-on-source-breaks-foreign-key-at-revert` |
| Inside the pause, of a row that only the final round references | The check ran beside that round. | It runs again after the round's commit. A later deletion's own foreign key check sees the rows. | `deletion-inside-pause-breaks-foreign-key` |
| Of a built-in or `local` row | No trigger takes the lock. | A gate and that last check lock the referenced rows `FOR KEY SHARE`, for 100 ms at most. | `open-deletion-of-local-row-breaks-foreign-key`, `open-deletion-of-built-in-row-breaks-foreign-key` |

**Cost.** Two more round trips in the pause for a schema with a foreign key to a `reference` table, three with one to `local` or built-in rows, and four with both.

**Rejected.** An assertion in the drain record would take no round trip. But a record does not say whether it is a deletion, so frequent updates of a `reference` table would abort every attempt.

**A fault of the last fix,** found by its tester. It locked all of a small `local` table that was equal on both cells, so a resident's `FOR UPDATE` of any row delayed the cutover. Such a table is now checked by key, which costs a read of each chunk (`locked-local-row-prevents-cutover`).
