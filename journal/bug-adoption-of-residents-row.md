# An aborted move left a resident's shared rows changed

**Found by** a tester of moves.

**Symptom.** A resident had created unreferenced `shared` rows that equalled the tenant's. The tenant updated one and deleted another during the move, and an abort left them so.

**Cause.** The move adopted any equal row without a referrer, whoever had created it, and its rounds then wrote that row.

**Fix.** A row whose latest creator is another tenant of the target is not adopted.

**Cost.** Such a row is a collision. The copy finds it, and not preflight.

**Open.** A row without a known creator, such as a seed, is still adopted and changed. Refusing it would stop every move between seeded cells. Restoring an image in the abort was not attempted: it must survive migrations, and unique values that residents have taken since.

**Test.** `test/bugs/sharing/abort-keeps-changes-of-adopted-row.sh`. `abort-keeps-changes-of-adopted-seed-row.sh` is an expected failure.
