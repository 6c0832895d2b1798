# A restored source repeated the numbers of a departed tenant's sequence

**Found by** the tester of the operator's tools. After a restore from files that preceded the move, `nextval` succeeded on the old cell for good, on a direct connection.

**Cause.** Only the mover exhausted a `tenant` sequence. The controllers' forced seal did not know the tenant's sequences.

**Fix.** The forced seal exhausts them in its transaction, if another cell owns the tenant. An outdated owner keeps its positions, since the operator can accept that copy.

**Cost.** One query for each forced seal.

**Test.** `test/bugs/sequences/restored-source-repeats-tenant-sequence.sh`.
