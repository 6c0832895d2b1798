# A neighbour with more than 32 shared rows delayed a cutover

**Found by** the independent check of the documented limits.

**Cause.** After 32 keys a transaction locks the table's name, and a mover waits for that lock before it copies any newly assigned row.

**Fix.** A READ COMMITTED transaction of an active tenant keeps further keys in settings, about 60,000 of them. At its commit it takes the table's lock and reads their assignments again. It gets `40001` only if a move has taken one of its rows, or if it has run `RESET ALL`.

**Rejected.** More locks for buckets of keys: a bulk statement fills them all. A probe of an exclusion constraint for each key: lookups run in exception handlers, so each would consume a subtransaction ID.

**Limits.** An old snapshot cannot read the new assignments, and a session without a tenant can be the moving tenant's, whose bulk writes would be refused. Both still lock the table.

**Test.** `documented/neighbour-with-33-shared-rows-blocks-cutover.sh`, `TestNeighbourWithManySharedRowsIsCheckedAtCommit`; `session-without-tenant-with-33-shared-rows-blocks-cutover.sh` is expected to fail.
