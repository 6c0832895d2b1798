# The throttle holds a steady rate

## Problem

[The throttle that followed the routers' p99](throttle.md) moved 11 GiB at 12 MB/s and still tripled the p99 of the target's neighbours. A p99 over half a second is mostly noise,
so the budget sank to its floor. The stalls came from new WAL segments, the kernel's writeback and checkpoints, which a lower rate does not remove.
Its last commit is 762f962; `internal/cell/throttle` there has its controller and its simulation.

## The control law

| Choice | Reason |
|---|---|
| A ceiling of 2 streams, and no search above it | The harm of a higher rate appears at the next checkpoint, too late for feedback. Only a deadline raises the ceiling. |
| Charge bytes and time in advance, and correct by the server's WAL and page counters | Statistics per backend need PostgreSQL 18, and would miss autovacuum, which the copy causes. One correction covers the copy, the checks, the audit and the purge. |
| Active backends against their own baseline, not per core | A role without superuser cannot learn the number of cores. |
| Baselines from the first 5 s of the copy, at half the rate, and at most twice the routers' from before | They include the fence's cost, without a stop. The bound keeps the copy's own stalls out. |

The seeded simulation found two faults in the first version. At the minimum budget it learned one window and left at once, so after the cell's own load had tripled it stayed at 0.4 to 1.3 for minutes.
It now stays at the minimum for 10 s, and below a budget of 1 the baselines drift upwards. And adding each good window to the p99's baseline would lower that without end, so only a window at half of it counts.

## The setting

Each run had four virtual machines of its own, 2 ms or more apart: two cells with 8 cores and disks capped at 500 MiB/s and 16,000 operations a second, a controller with the mover, and a router with the clients.
The runs of one table ran at the same time, not alternately, and their machines differ: the idle write p99 ranged from 18 to 46 ms. A tmpfs file left the target 8 GiB of memory, with `shared_buffers` of 2 GB.
`pgbench` added `generate_series` queries on the source. PostgreSQL 18 with checksums. MB/s are of the size on disk with indexes, 510 bytes a row, from the first chunk to the last comparison.

```sh
dataset="-native-schema -rows 18000000 -neighbours 50 -neighbour-rows 1000000"
remote seed $dataset > tenancy.yaml    # then tenancy apply, and cell add with --capacity for cell-2
cellshift cell prepare cell-2 --tenant 1 --dsn "$CELL_2_DSN"
remote run $dataset -copy-only -moves 1 -interval 1s -control 30s -long-writers 0 -connections 64 \
  -writes 200 -reads 400 -neighbour-writes 500 -neighbour-reads 1000 -source-load 1.5
```

## First attempt: the old throttle against the new one

Both builds set `backend_flush_after` in the mover's sessions. The sources were at 57% to 90% CPU. The percentiles are over the whole move, in ms, before and during.

| Throttle | Target | Tenant | MB/s | Target's write p99 | Its read p99 | Source's write p99 |
|---|---|---|---|---|---|---|
| Old | `max_wal_size` 4 GB, new segments | 2 GB | 8.6; 11.7 | 22 to 87; 18 to 85 | 7.6 to 7.1; 5.4 to 7.3 | 26 to 22; 19 to 19 |
| New | The same | 2 GB | 10.0; 10.0 | 26 to 93; 37 to 81 | 9.3 to 9.9; 12.7 to 11.9 | 43 to 36; 63 to 49 |
| Old | 10 GB, `wal_init_zero = off` | 4 GB | 16.5; 16.9 | 23 to 20; 20 to 32 | 7.7 to 7.3; 6.3 to 10.0 | 32 to 27; 28 to 31 |
| New | Prepared, 8.4 GB | 12 GB | 41; 38; 34 | Stopped at 77%, 33% and 77% | | |
| New | Prepared, 400 tables | 3 GB | 33 | 46 to 87 | 18 to 24 | 48 to 51 |
| New | Prepared, 13% to 22% steal time; with the audit and the purge | 2 GB | 23 | 36 to 167 | 11 to 33 | 21 to 40 |

An unprepared target is about as bad under either throttle: each new segment stalls its commits, at any rate. Preparation alone removes that for the old throttle, which then still runs at a third of the goal.

## The profile

The three large runs were sampled while they ran: wait events, `pg_stat_io`, the disk's counters and the kernel's dirty pages. The WAL allowance was the limit in nearly every window.

| Finding | Evidence | Change |
|---|---|---|
| Autovacuum, and clients' backends that evict the copy's pages, write without starting the writeback | 27,000 writes of autovacuum in 10 s with no writeback; 300 MB of dirty pages; commits of 200 to 800 ms | Preparation sets `backend_flush_after` for the server. Set during one run, it kept the dirty pages below 80 MB, and the worst half-second's commit p99 fell from 611 to 68 ms. |
| The target's slot for reverse replication is advanced every 15 s, which reads all of the import's WAL again | 1.8 GB from disk at 550 MB/s, every 20 s; the statements' p99 rose from 7 to 30–45 ms in those seconds | A large copy has no slot until its last 512 MiB or 2%. |
| Autovacuum logs an image of each copied page, since a checkpoint has passed and the pages have checksums | 40 MiB/s of WAL with the copy nearly stopped. The copy fell from 1.2 to 0.7 streams at the same WAL rate. | None. Disabling it would only move that work behind the flip. |
| `vm.dirty_background_bytes` of 32 MB, set during two runs | Dirty pages below 32 MB, and at these rates no lower p99 than with `backend_flush_after` alone | None, which was a wrong conclusion: see the second attempt. |
| Segments that exist beforehand, in one run | The WAL flush took 3.0 to 3.8 ms, against 3 to 7 in the others' first cycle. Creating 8 GB of them at full speed held commits at 54 ms for 30 s. | None. Paced, it would take as long as the first cycle of the copy, which has the same effect. |

Advancing the slot every second was rejected on paper: before PostgreSQL 16, each advance reads again from a restart point that moves only every 15 s.
The price of the late slot is that a write transaction on the target that began earlier, and still runs, delays the cutover.

**The limit.** The copy writes 1.3 bytes of WAL per byte on disk, and autovacuum 0.8 more. With the images of random indexes that was 2.0 to 2.3 in these runs.
One checkpoint a minute under 8.4 GB allows 80 MB/s of WAL, so 35 to 40 MB/s; the full allowance of 117 MB/s gives 51 to 58. The disk's own limit is about 125 MB/s, since it takes the WAL and every page twice.

**Outside the copy.** The checks of references, before the copy and again before the cutover, took 160 to 290 s for the 12 GB tenant: as long as its copy.

## Second attempt: with both changes, and 12 GB of WAL

The same setting, with percentiles from the copy and its verification alone, except in the last two rows, which include the audit and the purge. The sources were at 70% to 90% CPU.

| Throttle | Tenant | MB/s | Target's write p99 | Its read p99 | Source's write p99 | Time left, divided by the true one |
|---|---|---|---|---|---|---|
| New | 9.2 GB | 54 | 15 to 396 | 4.6 to 136 | 32 to 38 | 0.95 to 1.71 |
| New; the kernel setting after a third | 9.2 GB | 54 | 30 to 434 | 9.1 to 200 | 27 to 32 | 0.95 to 1.36 |
| New; the kernel setting after a sixth | 9.2 GB | 35 | Stopped after the copy | | | 1.05 to 1.97 |
| New; the kernel setting; up to 45% steal time on the source | 400 tables, about 6 GB | 36 | Stopped after the copy | | | 0.92 to 1.77 |
| New | 8.5 GB, `-simple-schema` | 53; 42 | 39 to 348; 21 to 137 | 12 to 70; 6.7 to 20 | 47 to 47; 28 to 44 | 1.03 to 1.40; 0.37 to 2.00 |
| New | 1.9 GB, `-simple-schema` | 56 | 19 to 131 | 8.3 to 10.5 | 37 to 42 | 0.75 to 1.50 |
| Old | The same | 11 | 19 to 25 | 5.1 to 8.8 | 25 to 71 | 0.70 to 3.36 |

**The rate is met, and the target's p99 is missed.** On a prepared target the old throttle is three to five times slower, and far better for the target's neighbours. The new one is better for the source's during a purge.

The cause is still the kernel's writeback. With `backend_flush_after` in every backend, the dirty pages grew by 15 MB a second to between 200 and 390 MB, and were then written at once, with commits of 200 to 940 ms.
That is about the indexes' growth. The source, [confirmed later](writeback.md), is the page of zeros with which PostgreSQL extends a file: no setting starts its writeback.

With `vm.dirty_background_bytes` at 32 MB, set during two of the copies, those stalls nearly ended: 1 of 15 and 2 of 11 later periods of 11 s had one, against 8 of 12 in the run without it.
Between the stalls the routers' commit p99 was 8 to 27 ms, from 6 to 10 before the copy, so the setting alone would probably still miss the aim on some machines.

Not tried, in the order of their promise: a whole run with the kernel setting; a circuit breaker that counts short, recurring stalls, which the present one ignores because they last less than 3 s;
and a lower default budget. No run had three whole checkpoints and percentiles, because the machines' disks held 23 GB.
