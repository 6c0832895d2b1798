# An exchange of deferrable keys gave a neighbour's shared row to the moving tenant

**Found by** a tester of the fix for reused keys.

**Symptom.** One `UPDATE` exchanged the keys of two tenants' shared rows. Both travelled, and the purge deleted the neighbour's.

**Cause.** Row triggers move the records one at a time, so the second row finds the record that the first has just put on its old key.

**Fix.** Preflight refuses a `shared` table whose key is deferrable. No foreign key can reference such a key, so it is rare.

**Rejected.** Ignoring the statement's own records: a deferred key can stay duplicated across statements.

**Cost.** Such a constraint must be created again before a move or a revert.

**Test.** `shared-rows/swapped-shared-keys-take-neighbours-row.sh`.
