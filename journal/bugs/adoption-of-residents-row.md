# An aborted move left a resident's shared rows changed

**Found by** a tester of moves.

**Symptom.** A resident had created unreferenced `shared` rows that equalled the tenant's. The tenant updated one and deleted another during the move, and an abort left them so.

**Cause.** The move adopted any equal row without a referrer, whoever had created it, and its rounds then wrote that row.

**Fix.** A row whose latest creator is another tenant of the target is not adopted.

**Cost.** Such a row is a collision. The copy finds it, and not preflight.

A row without a known creator, such as a seed, is still adopted, and [an abort restores it](abort-keeps-changes-of-seed-row.md).

**Test.** `test/bugs/shared-rows/abort-keeps-changes-of-adopted-row.sh`.
