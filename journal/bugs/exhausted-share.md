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

**Tests.** `test/bugs/sequences/exhausted-share-issues-other-cells-ids.sh`, `internal/cell/fence/share_ends_test.go`.

## Faults of this fix

`test/promises` found the first, and the independent check of the fix the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Opposite moves restarted each other without end. | Each grant replaces a function, which counted as a schema change. | The digest omits it, like the filter. | `TestGrantIsNoSchemaChange` |
| Inserts still failed after 60 s. | Overlapping transactions starved a lock request of 20 ms. | An exceeded share waits 10 s, and before it takes the share lock. | `sequences/steady-traffic-prevents-share-grant.sh` |
| A migration of two sequences failed with `40P01`. | The look at the reserves held one sequence's lock and waited for the next. | It gives up after 20 ms. | `migrations/reserve-poll-deadlocks-migration.sh` |

## What `nextval` leaves open

A trigger before the insert does not help if the application calls `nextval` itself. Only the sequence's own limits can stop that call.

**Attempt, built and discarded.** A prototype set `MINVALUE` and `MAXVALUE` to the share in each grant. `sequences/key-sequence-passes-its-share.sh` and
`sequences/nextval-after-sequence-reset-returns-other-cells-id.sh` passed with it. It broke three ordinary cases, which pass without it:

| Case | Result |
|---|---|
| A move to a cell where one open transaction has called `nextval` | The grant failed with `55P03`, since each now needs the sequence's lock. So would a renewal. |
| A new cell whose sequence has another cell's limits, as a schema dump gives it | It got no share, reported no error, and issued 8,589,934,594, from the other cell's first share. |
| `setval` or `RESTART` below the share | `22003` and `22023`. Django's `loaddata` makes such a call. |

The first two also follow from `MAXVALUE` alone. The second could be repaired by keeping each sequence's original limit in the ledger, which was not built; the first cannot.
An event trigger on `ALTER SEQUENCE` could repair a `RESTART`, but not a `setval`, and was not built.

**No fix is possible** for `sequences/restored-cell-repeats-ids-without-controller.sh` while a cell must work without the controllers (by reasoning). The restored files equal those of a restart at the time of the copy,
and `nextval` depends only on them. So it returns what it would have returned after that restart, and the tenant can have got those values. To refuse it, every restart would have to wait for a controller,
and before PostgreSQL 17 no code of Cellshift even runs between the server's start and that call.
