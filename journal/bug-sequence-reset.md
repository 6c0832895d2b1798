# After `setval` to `max(id)`, a cell issued another cell's IDs

**Found by** the tester of clients. Django's `loaddata` and `sqlsequencereset` set a sequence to the table's highest ID, which after a move lies in the source's share. An insert before the next periodic check got a neighbour's ID, and the revert failed with a collision.
The fixer found two more cases by reading. On the old cell, `max(id)` is in the new owner's share during reverse replication. After the purge it is in the cell's own share but below the departed tenant's IDs, which no check noticed.

**Cause.** The fence looked at a sequence only after the row had its ID, and refused only the 2^32 positions after the share.

**Attempt, undone.** Refusing every position outside the share made a transaction that resets and then inserts fail each time. The next grant also needed the sequence's lock, so one open transaction stopped the table's inserts for all tenants.

**Fix.** The statement trigger `cellshift_sequences` runs before an insert's defaults, and advances a sequence that is before its share. The old position is lost, so it takes the share's last fifth:
a share is replaced when a quarter is left, so no move has taken a value from there. That also makes the controllers grant the next share. A purge records the positions, below which the share counts as left.
Positions past the share are now refused up to the end of the last share of any cell, also after the transaction's own `RESTART`.

| Rejected by reasoning | Why |
|---|---|
| Refusing the row and repairing the position in the row trigger | The transaction that resets and inserts still fails each time, and a concurrent statement's triggers see the repaired position. |
| Setting a sequence back from above its share | An interrupted grant or an overrun looks the same, and the last fifth is then used. |
| `setval` with `is_called` | It changes the session's `currval`. |

**A fault of the first draft.** The skipped four fifths counted as consumption, so each reset made the next share 1.6 times as large. The controllers now subtract the gap below the last fifth that the rows show (`TestSequenceResetsDoNotEnlargeShares`).

**Faults that the tester of the fix found.**

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 400 tables, an insert with an audit trigger took 14.5 ms. | Each change of `search_path` planned the check again, which parsed all shares. | The check pins its path, and reads one table's entry. | `field/function-with-search-path-slows-inserts.sh` |
| `TRUNCATE ... RESTART IDENTITY` and a reload failed at each attempt. | Only a fifth of the share was left, and the rollback hid the overrun from the controllers. | That transaction continues at the share's start, or after the purged IDs. An overrun is recorded in a sequence, and doubles the next share. | `field/reload-after-restart-identity-always-fails.sh`, `TestReloadThatExceedsShareSucceedsAfterNextGrant` |
| A purged tenant's ID was issued again. | A second purge recorded the position of a sequence that had been reset. | The record only advances within a share. | `clients/second-purge-lowers-purged-position.sh` |

**The same mistake elsewhere.** `pg_sequence_last_value` is NULL without `is_called`. The check of the order read that as the lowest position, so `setval(..., max(id) + 1, false)` on an idle target prevented a cutover.

**Cost.** About 3 µs of CPU time for each `INSERT` statement into a table with a sequence: 11.2 to 13.4 µs, against 7.9 to 10.5 µs with the trigger disabled, in three alternating runs of 100,000 statements in one transaction, on PostgreSQL 18 and an overloaded machine.
The upgrade locks each table with a sequence briefly. A reset still uses up a share, except that of a transaction's own `TRUNCATE`.

**Not fixed.** `nextval` has no hook. A value is unchecked if the application draws it itself between the reset and the next insert or periodic check, or if its insert was already running at the reset (`clients/insert-that-spans-sequence-reset-gets-other-cells-id`).
The tester of the fix showed three more cases (`documented/recreated-sequence-issues-other-cells-ids.sh`): a sequence that is recreated has no share yet, and no trigger fires if it is disabled or in replica role.
Firing in replica role was rejected by reasoning, since the mover's inserts would then lock and set sequences.
Two later finds have expected failures and no attempt yet. A renamed sequence has no share until the next grant (`clients/reset-of-renamed-sequence-repeats-purged-ids.sh`).
A purge records nothing for a sequence that is below its share, so a reload before the next grant repeats the purged IDs (`clients/reload-repeats-ids-purged-after-restart.sh`). The fix for `TRUNCATE` reopened that; recording the start of the last fifth should close it.

**Tests.** Under test/bugs/clients: `sequence-reset-*.sh`, `insert-after-own-sequence-restart-gets-other-cells-id.sh`, and the expected failure `nextval-after-sequence-reset-returns-other-cells-id.sh`.
`TestInsertAfterSequenceResetGetsUnusedIDOfShare`, `TestInsertInDistantShareOfOtherCellIsRefused`, `TestCheckOrderReadsPositionThatIsNotCalled`.
