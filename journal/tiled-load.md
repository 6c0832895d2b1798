# Loading a table in tiles

## Problem

The brief's tenant goes into tables whose indexes it shares with 2,000 residents. Once an index with random keys exceeds the target's memory, each row costs it a page read,
a page write and often a page image. One run had fallen to 1,300 rows a second, which is 26 days for 3 billion rows. Plain parallel COPY pays the same.

## Options

| Option | Verdict |
|---|---|
| Sort by the random index | It helps one index, and makes the ascending ones and the heap random. In a prototype, a scan in key order then took 217 s. |
| Hilbert order over all indexes | 0.43 reads per row against 0.34 for tiles, in a prototype. |
| Prefetching sessions | Within noise, with 35 to 55% more reads, in a prototype. |
| Clear `indisready`, and rebuild | Four times as fast, and leaves a valid index that lacks rows. Refused. |
| Slice all indexes but one random one, and sort each tile by that one | The prototype's design. It put the newest 1% of the rows on 14 times the pages, so those would have to bypass the tiles at the full cost. |
| Slice every random index, and keep the source's order within a tile | **Chosen.** |

I first wrote the planner for the prototype's design, and then gave the cost model both layouts. The source's order was expected to lose, since it needs one more sliced index. It does not:
the ascending indexes are one dimension in either layout, and when they are the swept one, they are on average half of their final size.

| Modelled page reads and writes per row | Direct | Swept by a random index | In the source's order |
|---|---|---|---|
| 4 million rows, one random index of 350 MB, 96 MB of cache | 1.62 | 0.12 | 0.06 |
| The same with a second of 480 MB, 256 MB of cache | 3.12 | 0.72 | 0.42 |
| 900 million rows in 8 segments, one of 110 GB, 32 GB of buffers and 96 GB of memory | 1.19 | 0.26 | 0.28 |
| The same with two | 3.19 | 1.67 | 1.75 |

The swept layout was never run in a move, and has no code here.

The prototype let the source compute each row's quantile with `width_bucket`. That needs one column and a type with arrays. The mover instead compares the bytes of the row's COPY fields,
with text in lower case. A wrong order costs only speed, and this one keeps neighbours together for any type, collation and number of columns.

## The spill

Runs are sorted in memory and merged in one pass, so a range that fails adds nothing, and skew needs no handling. One core sorts, encrypts, writes, reads and merges 218 MB/s (`BenchmarkSort`, on tmpfs).
The key is only in memory, so a restart extracts the segment again. It needs no cursor: a batch looks its keys up on the target, in the order in which the tile touches those pages anyway.

A segment must have several times as many rows as a random index has leaves, which is over 100 million at the brief's size. The verification's window would need 50 bytes of memory for each, so it is sorted in a spill too.

## Measurements

`bench/move uncached`, on PostgreSQL 18, with a live tenant. The target uses direct I/O or the counts are misses of `shared_buffers`; no memory cgroup was used. The random indexes end at about 3.3 to 3.8 times
`shared_buffers`. Each figure is one run. Reads and writes are all of the target's, from the start to the flip: Cellshift's include its verification's scan of the residents' heap, the freezing and the analysis.

| Tenant | Random indexes | Index pages read per row: `hybrid`, tiles | All pages read | Pages written | WAL bytes |
|---|---|---|---|---|---|
| 100 MB | 1 | 0.71, **0.13** | 0.71, 0.72 | 0.77, 0.25 | 1,761, 1,080 |
| 100 MB | 2 | 1.37, **0.37** | 1.37, 0.85 | 1.44, 0.51 | 6,799, 2,378 |
| 100 MB | 3 | 2.04, **1.05** | 2.05, 1.65 | 2.13, 1.26 | 12,483, 6,105 |
| 1 GB | 1 | 0.62, **0.11** | 0.62, 0.36 | 0.68, 0.25 | 969, 1,014 |
| 1 GB | 2 | 1.20, **0.26** | 1.21, 0.53 | 1.27, 0.40 | 1,985, 1,682 |

### Time

The same at 1 GB, with the indexes on a disk limited to 8,000 reads and 8,000 writes a second (`-target-iops 16000 -heap-in-dir`), and 16 streams. Six runs shared one machine with 32 cores, once.
With one index `hybrid` took 304 s with 16 streams and 290 s with 32, and the table has the better of each figure. With two, its move ended, and the check of its history reached the run's timeout.

| Random indexes | Move, s: `hybrid`, Cellshift | Ratio | Rows/s in the table's second half | 3 billion rows at that rate, days |
|---|---|---|---|---|
| 1 | 290, 206 | 1.4 | 6,300, 12,300 | 5.5, 2.8 |
| 2 | 456, 254 | 1.8 | 4,600, 7,900 | 7.5, 4.4 |
| 3 | not run, 393 | | not run, 5,400 | not run, 6.4 |

| Per row: `hybrid`, Cellshift | Index pages read | All pages read | Pages written | WAL bytes |
|---|---|---|---|---|
| 1 index | 0.70, 0.16 | 0.84, 0.59 | 0.84, 0.34 | 3,136, 1,491 |
| 2 | 1.42, 0.37 | 1.70, 0.68 | 1.62, 0.52 | 10,306, 2,734 |
| 3, Cellshift only | 1.01 | 1.51 | 1.25 | 6,016 |

**The aim of three times `hybrid`'s speed is missed.** Of Cellshift's time, 41 to 44 s are the preflight and the wait for the routers to warm the cache, and about 10 s the verification. The copy alone, at 150 and 203 s, is
1.9 and 2.2 times as fast as `hybrid`'s move, although it reads a quarter of the index pages. These runs have no profile. In similar ones, a quarter to a third of the streams waited for a relation's extension lock,
which direct I/O holds during a throttled write. The rounds and the residents use the same disk budget. A target under a memory cgroup, with buffered I/O, is the measurement that is still missing.

## What went wrong

- **Tiles gain nothing where a miss is cheap.** The first timed runs had the random indexes on tmpfs by mistake. `hybrid` then took 13 and 15 s for 1 GB on 32 idle cores, and Cellshift's copy alone 17 and 19 s.
  The planner cannot see the disk's speed.
- **The first live move stalled for over a minute on one conflict.** The search for conflicting rows was a merge join, which looked short because the statistics lacked the tenant's keys, and read all of its rows.
  The same had stalled a direct copy's rounds for 120 s. That transaction now disables merge joins.
- **The heap's last range had every row that was written during the load,** and one stream copied it at the direct cost. Those pages now form up to two more segments.
- **Eight streams defeat small tiles.** With tiles of 1.4 MB and batches of 256 kB, the index was read 0.50 times per row, and with two streams 0.18. A batch is a 32nd of a tile, down to 512 kB.
- **Direct I/O distorts appends.** A relation is extended under a lock by a synchronous write, and half of the streams waited for that lock. `-heap-in-dir` removes the heap's part of it.
- **A restart is expensive.** On an overloaded machine, a cancelled round and lost leases restarted three loads, each of which extracted its segment again. A resumed job also counts the loaded rows as
  residents, and chose 16 tiles instead of 30. If it then chooses a direct copy, the verification does not know the rows' order, and compares most of them by key.

## The tenant's queries

Heap pages that hold a range of the tenant's rows by age, after the flip, with two random indexes:

| Rows | 100 MB: source, `hybrid`, tiles | 1 GB: `hybrid`, 30 tiles |
|---|---|---|
| The newest 1% | 225, 112, 152 | 1,112, 2,418 |
| The newest 10% | 2,246, 1,111, 1,188 | 11,112, 46,415 |
| 1,000 old rows | 112, 54, 251 | 55, 574 |
| 5% of old rows | 1,164, 558, 1,878 | 5,576, 40,747 |

In the timed run with two indexes, those four queries took 141, 1,228, 25 and 352 ms after `hybrid`, and 146, 1,401, 117 and 2,290 ms after tiles, with the heap on tmpfs.

A tile keeps the order of pages, not that of rows: a page of the target has rows from as many times more source pages as there are tiles. A short range of old rows therefore costs up to a page for each row.
The benchmark's seeding interleaves batches of 100,000 rows page by page, from 4 sessions for 100 MB and 20 for 1 GB. `hybrid` copies by key and so undoes that, and tiles mix those batches.

## Projection

The model, for the brief's largest table: 900 million rows, ascending indexes of 48 GB, and random ones of 110 GB each, on a target with 32 GB of buffers and 96 GB of memory.
Days are for 3 billion such rows at 16,000 disk operations a second, and count index pages only. In the runs above, the model's figure was 0.07 and 0.47 reads and writes, against a measured 0.11 and 0.26 index reads.

| Random indexes | Direct | Tiles, spill of 64 GiB | Tiles, spill of 256 GiB |
|---|---|---|---|
| 1 | 1.20, 2.6 days | 0.28, 15 hours | 0.10, 5 hours |
| 2 | 3.19, 6.9 days | 1.75, 3.8 days | 1.28, 2.8 days |
| 3 | 5.19, 11.3 days | 3.80, 8.2 days | 3.62, 7.9 days |

Each further index multiplies the tiles, and each tile sweeps the ascending indexes. So when each random index is several times the buffers, tiles remove the cost of one of them, and little more.
