# A shared row that preceded `check_owner` had no creator

**Found by** a tester's reading of the code, and reproduced by the fixer of reused keys.

**Symptom.** A direct transaction inserted a shared row, and then called `check_owner`. A later move left the unreferenced row behind.

**Cause.** The creator was decided at commit only while a tenant was exporting.

**Fix.** It is always decided at commit, also under immediate constraints.

**Cost.** Each insert into a `shared` or `immutable` table by a session without a tenant writes an unlogged row and queues a deferred trigger, also without a move.

**Test.** `TestRowThatPrecedesCheckOwnerHasACreator`.

**A regression, fixed.** A tester of the fix found that a subscription could no longer insert a shared row: its worker cannot defer a trigger. Before, that had happened only during a move. A worker's check is now immediate (`sharing/subscription-cannot-insert-shared-row.sh`).
