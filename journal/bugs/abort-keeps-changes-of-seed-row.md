# An abort left the tenant's changes in the target's seeded rows

**Found by** a tester of moves.

**Symptom.** Both cells had the same seeded `shared` rows. The tenant updated one and deleted another during its move. After an abort, the target's residents saw both changes.

**Cause.** The move adopted the equal rows, its rounds replaced them, and the abort only released their assignments.

**Fix.** Every deletion of a mover saves the adopted rows in `cellshift.adopted_row`, and the transfer discards the images that equal their replacements. An abort deletes the changed rows, and the adopted rows that reference them, with the copy, and then inserts the images. An update in place would conflict with unique values that the tenant's other rows have taken.

**Rejected.** An image at the adoption would undo a backfill of rows that the tenant never touched. Failing the move at the first change would refuse a counter in a seeded tag.

**Cost and limits.** Two more statements in a transfer of a `shared` table, and one savepoint for each restored row. A row that the table now refuses, as when a resident has taken its unique value, is kept in `cellshift.copy_audit_difference`. A restored row lacks a backfill that followed the tenant's change.

**Test.** In `test/bugs/sharing`: `abort-keeps-changes-of-adopted-seed-row.sh`, `abort-restores-adopted-rows-after-migration.sh`.

**A fault of this fix,** found by its tester. Each row was checked at its insertion, so none of a cycle could be the first. All are now inserted in one transaction and checked at its end (`abort-deletes-adopted-rows-with-cyclic-references.sh`).
