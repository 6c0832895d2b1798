# After `setval` to `max(id)`, a cell issued another cell's IDs

**Found by** the tester of clients. Django's `loaddata` and `sqlsequencereset` set a sequence to the table's highest ID, which after a move lies in the source's share. An insert before the next periodic check got a neighbour's ID, and the revert failed with a collision.

**Cause.** The fence refused only the 2^32 positions after the share.

**Fix.** It refuses every position outside the share, and the controllers' frequent check of the reserves notices them all. A transaction's own `TRUNCATE ... RESTART IDENTITY` is exempt, as its `ALTER SEQUENCE ... RESTART` was.

**Rejected by reasoning.** Refusing only the other cells' shares would miss a moved tenant's IDs from before `cell add`.

**Cost.** After such a reset, the table's inserts fail with `2200H` until the next grant, which needs a controller. A transaction that calls such a `setval` and then inserts fails each time.

**Remainder.** The inserts of a transaction that has itself restarted the sequence are not checked.

**Tests.** `test/bugs/clients/sequence-reset-issues-other-cells-ids.sh`, `TestInsertAfterSequenceResetIsRefusedUntilNextGrant`.
