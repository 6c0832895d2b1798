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
| With 400 tables, an insert with an audit trigger took 14.5 ms. | Each change of `search_path` planned the check again, which parsed all shares. | The check pins its path, and reads one table's entry. | `sequences/function-with-search-path-slows-inserts.sh` |
| `TRUNCATE ... RESTART IDENTITY` and a reload failed at each attempt. | Only a fifth of the share was left, and the rollback hid the overrun from the controllers. | That transaction continues at the share's start, or after the purged IDs. An overrun is recorded in a sequence, and doubles the next share. | `sequences/reload-after-restart-identity-always-fails.sh`, `TestReloadThatExceedsShareSucceedsAfterNextGrant` |
| A purged tenant's ID was issued again. | A second purge recorded the position of a sequence that had been reset. | The record only advances within a share. | `sequences/second-purge-lowers-purged-position.sh` |

**The same mistake elsewhere.** `pg_sequence_last_value` is NULL without `is_called`. The check of the order read that as the lowest position, so `setval(..., max(id) + 1, false)` on an idle target prevented a cutover.

**Cost.** About 3 µs of CPU time for each `INSERT` statement into a table with a sequence: 11.2 to 13.4 µs, against 7.9 to 10.5 µs with the trigger disabled, in three alternating runs of 100,000 statements in one transaction, on PostgreSQL 18 and an overloaded machine.
The upgrade locks each table with a sequence briefly. A reset still uses up a share, except that of a transaction's own `TRUNCATE`.

**Not fixed.** `nextval` has no hook, and [an attempt with the sequence's limits](exhausted-share.md#what-nextval-leaves-open) failed. A value is unchecked if the application draws it itself between the reset and the next insert or periodic check, or if its insert was already running at the reset (`sequences/insert-that-spans-sequence-reset-gets-other-cells-id`).

## Renamed and recreated sequences, loaders and purges

**Found by** the testers of that fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `RENAME` and a reset, inserts repeated a purged tenant's IDs. | The fence ignored a share whose sequence had another name, to omit the OIDs of a restored dump. | The share records the cluster and the OID of `sequence_share`, which a restore changes and a renaming does not. | `sequences/reset-of-renamed-sequence-repeats-purged-ids.sh`, `TestShareOfOtherOIDScopeIsIgnored` |
| A conversion from `serial` to an identity issued another cell's IDs. | The new sequence had no share until the next grant. | It inherits its column's share if it belongs to that column and has none. | `sequences/recreated-sequence-issues-other-cells-ids.sh`, `TestInsertWithChangedSequenceInShareOfOtherCellIsRefused` |
| So did a loader with `DISABLE TRIGGER USER`, or in replica role. | The trigger did not fire. | It is `ENABLE ALWAYS`, and the event trigger enables it again on every cell. It returns at once for a mover, which must not lock the sequence. | The same script |
| A reload after a purge repeated the purged IDs. | The purge recorded nothing for a sequence outside its share. | It records the start of the last fifth. | `sequences/reload-repeats-ids-purged-after-restart.sh`, `TestReloadSkipsIDsPurgedWhileSequenceWasOutsideShare` |

**A fault of the first draft.** `CREATE SEQUENCE` and `RENAME` take the lock by which the fence recognises `TRUNCATE ... RESTART IDENTITY`. The sequence then returned to the share's start, and inserts failed with `23505` (`TestInsertAfterChangeOfSequenceGetsIDOfShare`).

**Rejected by reasoning.** Letting any sequence in the column's default inherit the share: one that supplies other tables too would enter another cell's range of those. A new sequence without `OWNED BY` therefore stays unchecked until the next grant (`sequences/new-sequence-without-owner-issues-other-cells-ids.sh`).

**What the tester of this fix found.** Both are open, and only reasoned; `RESTART` has the same two limits.
A transaction that starts the new sequence in another cell's higher share, and inserts, fails at each attempt, since no controller sees its sequence (`sequences/identity-conversion-with-insert-always-fails.sh`). It got the other cell's ID before. The hint now says to commit first.
A cell learns of another's newest share only at its next check, and admits a position in it until then (`sequences/identity-conversion-enters-newest-share-of-other-cell.sh`). Refusing every higher position would fail each conversion that starts above all shares.

**Cost.** One call of the trigger function for each of a mover's insert statements, not measured. Until the next grant, each insert into a table with a renamed or recreated sequence runs a few catalog queries.

**Tests.** Under test/bugs/clients: `sequence-reset-*.sh`, `insert-after-own-sequence-restart-gets-other-cells-id.sh`, and the expected failure `nextval-after-sequence-reset-returns-other-cells-id.sh`.
`TestInsertAfterSequenceResetGetsUnusedIDOfShare`, `TestInsertInDistantShareOfOtherCellIsRefused`, `TestCheckOrderReadsPositionThatIsNotCalled`.
