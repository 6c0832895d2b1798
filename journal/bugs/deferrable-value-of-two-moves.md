# Two moves committed the same value of a deferrable constraint

**Found by** a tester of moves.

**Symptom.** Tenants of two cells moved to one target, which ended with two rows of one unique value.

**Cause.** The replica role skips the constraint's check, so a transfer makes its own, after the table's writers have ended. That wait exempts all movers, and neither transfer saw the other's uncommitted row.

**Fix.** From that check to its commit, a transfer holds a lock that excludes other tenants' transfers of the table.

**Rejected.** If movers waited for each other as for any writer, both would wait. An exclusive lock would also serialize one tenant's streams.

**Cost.** One round trip more per such constraint, and another to keep the lock. A wait above 10 s repeats the transfer.

**Test.** `test/bugs/replication/concurrent-moves-duplicate-deferrable-unique-value.sh`.
