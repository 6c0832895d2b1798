# Updates in place

## Problem

A round deleted and copied whole rows, so its cost followed the row and its indexes, and not the change. Three tenants never cut over:

| Load | Before | After, at a load average of 130 |
|---|---|---|
| 200 timestamp updates a second on documents of 500 kB | 192 to 234 times the source's WAL; the table grew from 203 to 576 MiB; no cutover in 20 s | 0.45 times the source's WAL; 204 MiB; a pause of 158 ms |
| 400 counter updates a second beside an HNSW index | A lag of 37 to 56 s; no cutover in 60 s | A lag of 32 ms; cut over |
| One job that updates 5,000 rows at a time without a pause | No cutover in 90 s | Cut over after 32 s, with a pause of 210 ms |

Each figure after the change is one run.

## Options

The log has only keys, so something must compare the two cells' rows. Only the last option was built.

| Option | Verdict |
|---|---|
| The fence logs the changed columns | Every write of a moving tenant would compare its columns in PL/pgSQL, and a repair or a listed descendant has no such mask. |
| Copy into a temporary table, and `UPDATE ... SET c = CASE ...` | Large values are still sent and written there. Each table of each round writes the catalogs and fires the event triggers. An assignment that keeps the value still recomputes the generated columns that read it. |
| Compare text, and send literals | The text of `-NaN` and of a `tsquery` loses information that binary `COPY` keeps. |
| Remember TOAST value IDs, and skip the digest | PostgreSQL shows them only from version 17, and reuses them. It would save the 1 ms for each document below. |
| The mover compares the bytes of each field, and groups the rows by their changed columns | Chosen. No operator of a type is involved, and a field is also a valid parameter, in the format of the table's `COPY`. |

The update is a transaction of its own before the transfer, and may fail for any reason. Inside the transfer it would have saved a commit, but the checks for adopted rows
take `xmin = pg_current_xact_id()` to mean "inserted", and would have taken an updated parent for a new one.

Three things are kept from the replacement on purpose:

- **A change of a unique value is replaced.** It is not HOT on the source either. The update then needs no conflict handling, and no recheck of a deferrable constraint.
- **The references of an updated row are still checked.** I first meant to skip them, since their columns are equal. But a row falls back to a later `any_of` parent without any change of its values, and that parent must be recorded.
- **An equal row is still written.** Skipping it looked free, but `move restore` reads an old copy's `xmin` to learn whether a key was deleted and inserted again since the flip.

A changed large value needs a second query on the source. It is made only if the row has another large value or an expensive index. Otherwise the changed value is most of the
replacement's cost, and the update would hash it three times.

A row is addressed by `ctid` and `xmin`, because the `UPDATE` runs as the table's owner, who cannot read the tables that attribute a row to the import. A row lock at the first read would add a WAL record to each row.

## Measurement

`go test ./internal/data/transfer -run - -bench Round -benchtime 40x` on four cores of a machine with a load average of about 100, PostgreSQL 18, no full-page writes, one run.
The table has four B-trees and a fill factor of 80. CPU time is that of the backend. All figures are for one key, as update / replacement.

| Rows | Keys in a round | Source's own WAL, B | Target WAL, B | Target CPU, µs | Source CPU, µs |
|---|---|---|---|---|---|
| 300 B | 1 | 520 | 496 / 862 | 2,108 / 1,082 | 493 / 200 |
| 300 B | 16 | 469 | 453 / 831 | 119 / 128 | 31 / 27 |
| 300 B | 128 | 466 | 453 / 802 | 39 / 46 | 14 / 11 |
| 300 B | 2,000 | 465 | 504 / 820 | 20 / 33 | 6.7 / 6.1 |
| 4 kB | 2 | 373 | 353 / 5,338 | 1,192 / 1,100 | 285 / 202 |
| 4 kB | 500 | 345 | 336 / 5,290 | 42 / 89 | 17 / 13 |
| 500 kB | 20 | 347 | 293 / 563,071 | 2,156 / 18,126 | 1,064 / 427 |
| 300 B, all inserted | 16 | 833 | 707 / 707 | 160 / 101 | 20 / 17 |
| 300 B, all inserted | 2,000 | 807 | 678 / 678 | 19 / 18 | 1.8 / 1.8 |

The CPU times are equal at about 16 narrow rows or two of 4 kB, which is the threshold of 8 kB. Below it, a replacement of narrow rows stays within twice the source's WAL here.
The source pays 10 to 30% more for a key, and 2.5 times as much for a document, because SHA-256 is slower than sending. A faster hash would let a tenant construct two values that a round takes for equal.

The choice uses sizes and counts, and not the measured time of a key, so that a loaded cell cannot add round trips to a pause. My first weights let a final round replace up to 128 rows of a table with
an expression index. With a slow function that round would be far slower than the rounds that predicted it, so such a table is now always updated.

## Catch-up against the release and a subscription

`bench/move catchup -tables 40 -size 100MB -source-size 100MB -target-size 50MB -source-tenants 900 -target-tenants 200 -long-writers 0 -warm-up 1s -window 10s -unthrottled -timeout 100s`,
on 32 idle cores and tmpfs, with PostgreSQL 18. The builds alternated. The new one is 1410f79a with fixes to back-pressure, sign-ups and the cutover's checks. Writes per second in each of three runs:

| Variant | b444a288 | New | `native-8` |
|---|---|---|---|
| Narrow rows | Timeout, 17,100, 13,700 | 5,300, 21,000, 26,000 | 15,300, 16,600, 16,100 |
| `-wide-rows` | 1,700, 13,800, 10,900 | 25,200, 28,700, 30,000 | 16,900, 12,400, 12,000 |
| `-hot-table -row-delay 1ms` | 210 and a timeout, 1,250, 1,920 | 620, 3,900, 5,100 | Cut off, then twice unfinished at the run's timeout |

The host withheld much of the CPU in the first run, and some in the second. Nearly every run was flagged as overloaded. b444a288's clients wrote a backlog of only 3,000 to 10,000 rows
instead of 29,500, so fixed costs weigh more in its rate. In the two quieter runs, the aim of twice the subscription's rate is met for wide rows, at 2.3 and 2.5 times, and missed for narrow ones, at 1.3 and 1.6.

## Where a catch-up spends its time

The same command with narrow rows, at e448dfca without the probe of key costs, and with a log line at each step. One run took 0.84 s for 29,600 writes of 22,100 keys, against 1.69 s for `native-8`.

| Step | ms |
|---|---|
| The job's restart, until the round begins | 243 |
| Reading the spool, and grouping the keys | 108 |
| Eight transfers | 243 |
| The rest of the replacement, presumably the transfers that conflicted on exchanged unique values | 112 |
| Recording the round, and deleting from the spool | 88 |
| The next round, with the benchmark's marker | 39 |

So the rows take 40% of a backlog of 10 s. With the [first, faulty probe](back-pressure.md#judging-a-round-while-it-runs) a run took 1.34 s; three times as many transfers then gave 0.96 s,
16 connections 1.32 s, and replacements instead of updates 1.01 s. None was kept.

## The target's WAL and autovacuum

In those runs the target wrote 21 to 25 MB of WAL, and 24 MB under the subscription.

Small rounds were measured with 400 tables of 100 rows, a fill factor of 90, no autovacuum and no full-page writes: 50 s of `pgbench` at 1,000 writes/s, of which 70% update a counter and 30% insert. One run.

| | Source | Target |
|---|---|---|
| WAL | 25.9 MB, with the fence's messages | 24.5 MB |
| Dead rows | 254 | 34,626 |
| Tables due for a vacuum | 0 | 381 |
| Changes since the last analysis | 50,000 | 84,062 |
| Tables due for an analysis | 400 | 400 |

Rounds therefore still make hundreds of tables due. Each has about five keys in a round, which is below the threshold of an update, so no write is HOT.
Without that threshold the vacuums would disappear, at up to twice the CPU time of a small round. The analyses, which invalidate plans too, would not, so I left it.
