# A cell ran past its share, and issued another cell's IDs

**Found by** the independent check of documented limits. Without a controller, 5,000 inserts passed a `smallint` share of 123 values. A burst between two passes of a running controller, 10 s apart, could do the same.

**Cause.** A share was only a position. Nothing in the cell knew its end.

**Fix.** The fence refuses an insert with `2200H` while a sequence of the table is past its share. The controllers look at the reserves every 0.5 s. They replace an exceeded share only under the sequence's lock, since a statement's triggers run after all of its `nextval` calls and would otherwise see a valid position.

| Rejected by reasoning | Why |
|---|---|
| `MAXVALUE` | Every renewal would wait for all transactions that use the sequence. The limit would enter schema dumps, and survive `ALTER SEQUENCE AS bigint`. |
| Reading `sequence_share` in the trigger | A query per row, and an old snapshot sees the old share with the new position. The ends are a function's constant instead. |
| Setting the sequence back after a refusal | A value that a client holds could be issued again. |

**Cost.** One function call per inserted row of a table with a share. Without controllers, a table's inserts stop at the end of the share. With them, a statement that needs more than the reserve fails, and its repetition gets a larger share. After a `setval` or a committed `RESTART` to at most 2^32 above the share, inserts fail until the next grant, which waits for open transactions that have used the sequence.

**Not fixed.** `nextval` has no hook, so a `key` sequence that no column owns or has as its default, and an `UPDATE` that draws IDs, are not checked. A sequence for which no range is left is not stopped either: that would make every cell overflow with the first.

**Tests.** `test/bugs/documented/exhausted-share-issues-other-cells-ids.sh`, `internal/fence/share_ends_test.go`.

## Faults of this fix

`test/promises` found the first, and the independent check of the fix the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Opposite moves restarted each other without end. | Each grant replaces a function, which counted as a schema change. | The digest omits it, like the filter. | `TestGrantIsNoSchemaChange` |
| Inserts still failed after 60 s. | Overlapping transactions starved a lock request of 20 ms. | An exceeded share waits 10 s, and before it takes the share lock. | `documented/steady-traffic-prevents-share-grant.sh` |
| A migration of two sequences failed with `40P01`. | The look at the reserves held one sequence's lock and waited for the next. | It gives up after 20 ms. | `migrations/reserve-poll-deadlocks-migration.sh` |

## What `nextval` leaves open

A trigger before the insert helps neither of these, since the application calls `nextval` itself. This is reasoning, and no further fix was built.

- `documented/key-sequence-passes-its-share.sh`: only `MAXVALUE` can stop `nextval`. Each renewal would need the sequence's lock, so one open transaction would stop all tenants at the share's end although the controllers run.
- `operator/restored-cell-repeats-ids-without-controller.sh`: the restored files equal those of a crash at the time of the copy, after which `nextval` must succeed. No code of Cellshift runs between the server's start and that call.
