# A move trusted an immutable row because the target had it

**Found by** a tester of moves.

**Symptom.** Two cases. A resident inserted another row with the key while the mover copied the tenant's, which then read the resident's content. And a tenant cut over without a row that its immutable row references, because a paused move had copied only the referrer.

**Cause.** The settlement of references ignored every key that was present. It compared nothing, and followed only the references of rows that it had inserted itself.

**Fix.** A key that was missing and has appeared is compared with the source's row, and its references are followed. A referenced row that another unfinished import has copied is recorded like a missing one, if its table references shared tables. The same applies to rows that the tenant has created.

**Rejected.** Following the references of every present row would walk a long chain in each round. Committing a row only with all that it references would make a transaction unbounded.

**Cost.** A few more round trips, also in the pause, for rows that two concurrent moves share.

**Test.** `concurrent-immutable-row-replaces-tenants.sh` and `immutable-row-of-paused-move-lacks-its-parent.sh` in `test/bugs/sharing`.
