# An ENABLE ALWAYS trigger that was added during a move duplicated rows

**Found by** a tester.

**Symptom.** After the operator had applied the printed remedy, the cutover succeeded, and each write of that period had two audit rows.

**Cause.** Rounds fired the trigger, and the fence exempted its writes as the mover's. Only a gate noticed it, and the verification stayed valid.

**Fix.** A run that finds such a trigger or rule voids the stored verification, and verifies under a random signature. The run after the remedy therefore compares and repairs every table.

**Rejected.** With the trigger in a table's fingerprint, the remedy would restore the old fingerprint, and so the old verification.

**Cost.** Two more verifications. A trigger that is added and removed between two catalog checks, which are a second apart, needed [a check in the transaction](short-lived-always-trigger.md).

**Test.** `test/bugs/migrations/always-trigger-added-in-mid-move-duplicates-rows.sh`.
