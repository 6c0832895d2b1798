# A neighbour with more than 32 shared rows delayed a cutover

**Found by** the independent check of the documented limits.

**Cause.** After 32 keys a transaction locks the table's name, and a mover waits for that lock before it copies any newly assigned row.

**Fix.** A READ COMMITTED transaction of an active tenant keeps further keys in settings, about 60,000 of them. At its commit it takes the table's lock and reads their assignments again. It gets `40001` only if a move has taken one of its rows, or if it has run `RESET ALL`.

**Rejected.** More locks for buckets of keys: a bulk statement fills them all. A probe of an exclusion constraint for each key: lookups run in exception handlers, so each would consume a subtransaction ID.

**A session without a tenant** can be the moving tenant's, so refusing it was no option. It now defers its lookups too, and its commit requests each row that a move has taken, which makes the mover copy and check that row again. It gets `40001` only after the seal, or after `RESET ALL`. That showed another gap: the mover logged only existing rows after its wait, so a row that an awaited transaction had deleted stayed in the copy. The key is now always logged.

**Still open.** An old snapshot cannot read the new assignments, and a probe for each key consumes a subtransaction ID. It still locks the table.

**Test.** `documented/*-with-33-shared-rows-blocks-cutover.sh`, of which `old-snapshot-with-33-shared-rows-blocks-cutover.sh` is expected to fail, and `internal/cell/fence/deferred_lookups_test.go`.
