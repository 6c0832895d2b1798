# A NOT ENFORCED foreign key stopped a replica of the global tables

**Found by** an independent test.

**Symptom.** The home changed a value that a dangling `NOT ENFORCED` foreign key referenced, in the same batch as DDL. The replica stopped with a conflict.

**Cause.** The home no longer counted such a key as a referrer, but `listForeignKeysSQL` did.

**Fix.** The query omits it, at no cost.

**Test.** `TestUnenforcedForeignKeyDoesNotStopAReplica` in `internal/feature/global`, on PostgreSQL 18.
