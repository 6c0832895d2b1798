# A migration could not change the key of a copy's shared row

**Found by** a tester of shared rows.

**Symptom.** `cellshift migrate` failed with "changes the tenant of a row" on the cell with the old copy.

**Cause.** Only an exporting tenant's assignment followed a new key.

**Fix.** The trigger assigns the new key for a fenced copy too. A migration that gives another row the freed key releases it.

**Test.** `shared-rows/migration-of-shared-key-is-refused.sh`.
