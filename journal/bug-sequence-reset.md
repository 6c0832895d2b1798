# After `setval` to `max(id)`, a cell issued another cell's IDs

**Found by** the tester of clients. Django's `loaddata` and `sqlsequencereset` set a sequence to the table's highest ID, which after a move lies in the source's share. An insert before the next periodic check got a neighbour's ID, and the revert failed with a collision.

**Cause.** The fence refused only the 2^32 positions after the share.

**Attempt, undone.** It refuses every position outside the share, and the controllers' frequent check of the reserves notices them all. A transaction's own `TRUNCATE ... RESTART IDENTITY` is exempt, as its `ALTER SEQUENCE ... RESTART` was.

**Rejected by reasoning.** Refusing only the other cells' shares would miss a moved tenant's IDs from before `cell add`.

**Why it was undone.** A transaction that called such a `setval` and then inserted failed each time. The tester of the fix also showed that the new grant needs the sequence's lock,
so one open transaction stopped the table's inserts for all tenants, without any move. That is worse than a duplicate across cells, which loses nothing and which a move reports.

**Tests,** under test/bugs/clients: `sequence-reset-beside-open-transaction-stops-inserts.sh`, and the expected failure `sequence-reset-issues-other-cells-ids.sh`.
