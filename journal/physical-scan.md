# Reading the source in physical order

## Problem

The throttle charges a move for the source's page reads, and the stand-in read eight bytes for each one that it copied. [Key ranges](chunk-bounds.md#reads) were the cause.
A range of a random key has rows on most pages. Below a `parent` rule, the planner starts from the tenant's parents and reads all of their children for each range.
The copy, its list of parent keys, the hash and the check of references each paid that. Ranges of a random key also destroyed the physical order: a BRIN query read 160 times the pages.

## The copy

Page ranges read each page once, but an update moves a row between ranges, and the log has only its key.

| Option | Verdict |
|---|---|
| Defer all keys until the table is copied | Hours of keys in the spool, and no complete round for any other table. Not built. |
| A range skips rows that are newer than the export | `xmin` of a frozen row can look recent. Not built. |
| Stop the table's ranges for each round | Exact, but it idles the streams, and a spill would hold the rounds for an hour. Not built. |
| Rounds apply every key, and the ranges skip all keys applied so far | My first design. The set is unbounded and must survive a crash. It also writes an append-only table's new rows among its old ones, which spoils every BRIN range. Not built. |
| Load every range through a staging table | No state, but each row is written twice. It remains the fallback after a conflict. |
| A round looks up the row's page, and the open ranges omit the keys that it has seen | Chosen. The state lasts as long as a range, and a restart needs none of it. |

The chosen rule makes any row on the target either current or still logged. So a range may skip whatever the target has, and one lookup serves a restart, a rewrite and a row that has moved ahead.
That lookup is not free, so it runs only for 16 ranges after a restart or a hit. The key ranges remain as records, because a repair, a revert and the jobs of earlier releases use them.

The owner's predicate is wrapped in `IS TRUE`, so that no index or join is used. Below a parent rule the range's distinct parents are looked up once each, in a hashed subplan.
A range that sends four chunks is abandoned and split, and the next ranges take their size from the latest one.
The parent keys and the check of references are separate statements on the same range, which is at most 1/32 of `shared_buffers`. That is one read but several passes; I did not merge them.

## The verification

| Option | Verdict |
|---|---|
| Hash what the mover has extracted | It cannot show a missed row. |
| Hash the range again under the copy's snapshot | It cannot show a wrongly dropped key, or an extra row on the target. |
| Look each source range's keys up on the target | A random read for each row once the target's index is uncached, and it finds no extra row. |
| Sums for each key range, from one scan of each cell | It needs one snapshot for the whole table. |
| An invertible Bloom filter | Any order, but it must be sized in advance for the changes of hours. |
| Cancel the row hashes of two physical scans in a window | Chosen. Any order is correct, and a similar one is fast. |

The scans share no snapshot. My first version started them as soon as the copy had ended. **The model found that weaker than before:** a round that precedes an unlogged deletion can insert the row behind both scans.
The sweep now starts after a complete round, as a comparison does.

The sweep only clears chunks. One with a difference goes through the old comparison, so reports, repairs and the protection of old copies did not change.

A copy in the source's order makes key ranges costly on the target too, so the copy audit would have become slower. It now sweeps the same tables.

## Results

`test/scan` has tables of 65 MB, twice `shared_buffers`, with a tenant of 25% and chunks of 1 MiB. These are reads from outside `shared_buffers` for each heap page, from the start to `ready`, on PostgreSQL 18.

| Table | Key ranges | Scan | Audit's reads of the old copy, by key ranges | By a sweep |
|---|---|---|---|---|
| Ascending key, tenant column | 3.07 | 2.30 | 1.00 | 1.03 |
| UUID key, tenant column | 5.49 | 2.31 | 1.35 | 1.02 |
| UUID key, parent rule | 10.32 | 2.29 | 2.90 | 1.03 |
| Parent rule, and referenced by a large table | 7.49 | **3.29** | 1.00 | 1.03 |
| A tenant on one page in 50, which uses the index | 0.08 | 0.04 | | |

The key ranges' figures are one run, and grow with the table. The scan's varied by 0.1 over five runs and PostgreSQL 15.

Of the 0.3 above two, the sample that plans the key ranges is 0.1 at this chunk size, and 0.006 at the default. The rest are preflight's samples, which do not grow with the table.

**Preflight's search for collisions was one more read** of a table with a random key: 3.12 against 2.29. It now samples a table that exceeds half of `shared_buffers`, as it did beyond 2 million keys. The copy finds the rest.

### The benchmark's schema

`bench/move basic` with 12 tables, a tenant of 250 MB among 800 MB, and 64 MB of `shared_buffers`, one run on a loaded machine. The three largest tables that nothing references
were read 2.1, 2.7 and 2.8 times. **The referenced ones were read 6 to 15 times,** since its foreign keys name random rows: the check of references made 178,000 reads of a heap of 104,000 pages, index pages included.
The next largest item was the planner's exact count of up to a chunk of rows, which is now skipped if preflight has estimated two chunks.

## What is missed

- **A referenced table is read once more for each large table whose foreign key is checked,** and more if the references are random. Each pass over a child likewise looks its parents up.
  The target's copy could answer both, but its indexes are the ones that are uncached.
- A table without a unique key, with many partitions, or with a text key and different collations keeps its key ranges.
- A row that has changed since its copy is in different positions on the two cells, and costs the sweep a lookup on each.
- A neighbour's referencing row can escape the check of references by moving. That equals a reference from after the check, which the purge refuses.
- A scanned table is verified only after its whole copy, when the target may have evicted its pages.
