# A move took a shared row that a neighbour had created

**Found by** a tester.

**Symptom.** Two tenants' shared rows referenced one seeded row. The move of one took the other's row, and the purge deleted it from its cell.

**Cause.** Every shared referrer of an assigned row was assigned too, whoever had created it.

**Fix.** A referrer whose creator is another tenant of the cell counts as that tenant's reference, unless the moving tenant references it itself.

**Cost.** Such a row blocks the move, as it would once the neighbour had referenced it.

**Test.** In `test/bugs/sharing`: `move-takes-neighbours-created-shared-row.sh`, `move-takes-neighbours-late-shared-row.sh`.

**A fault of this fix,** found by its tester. The check could precede the assignment of a referrer that the tenant needed through a chain. Such a conflict now counts only once up to 32 further levels of references have been followed (`needed-row-created-by-neighbour-blocks-move.sh`).
