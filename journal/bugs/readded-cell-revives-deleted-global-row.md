# A cell that was added again revived deleted global rows

**Found by** an independent test.

**Symptom.** A token was deleted on the home while a replica was removed. After `cell add`, it was valid again on every cell.

**Cause.** A joining cell's rows were merged unless the log had their deletion. The log keeps that for an hour, and has no keys for a `TRUNCATE`.

**Fix.** The home records for each table that it has forgotten a deletion. A joining cell's row that the home lacks is then a conflict, until it is deleted or `release_global_keys` is called. An upgrade sets the flag for the existing tables.

**Cost.** Adding a database with its own users to a home that has deleted one takes that call.

**Tests.** `test/bugs/global-tables/readded-cell-revives-deleted-global-row.sh` and `TestJoiningReplicaRevivesNoRowWhoseDeletionIsPruned`.
