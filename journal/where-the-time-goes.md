# Where the time goes

On one machine, the cells, 200 routers and the clients [compete for the same cores](stand-in.md#what-32-cores-carry), so no run there shows which role limits a move.
The question for separate machines: in each phase of a throttled move under load, which machine is busy, what do the others wait for, and how far is the whole from the hardware's limit?

## The job

**This is 6% of the stand-in's data, half of its tenant's writes and a tenth of its reads.** The largest machines had 8 cores, 32 GB of memory and 24 GB of free disk.

| | Stand-in | Here | Why |
|---|---|---|---|
| The tenant | 50 GB in 400 tables | 3.1 GB and 6 million rows in 400 tables; 2.5 GB as `COPY` data | The source's disk holds 13 GB beside its WAL. |
| Its share of the source's data | 23% | 23%, interleaved with the other rows | |
| Other tenants: source, target | 9,000, 2,000 | The same | |
| The tenant's writes and reads a second | 2,000, 20,000 | 1,000, 2,000, and four writers of 0.5 to 3 s | [Twice the writes overload the source without a move](#hard-cases). |
| Other writes a second: source, target | 11,333, 2,500 | 990, 220, and as many reads | The same |
| Routers | 200 | 200, on two machines | |

Nine AMD EPYC virtual machines: two cells and two for the routers with 8 cores, the mover and the clients with 4 or 8, and three controllers with 2. A round trip takes 2 ms, through user-space tunnels.
The cells have PostgreSQL 18 with `max_connections` 400, `shared_buffers` of 6 GB in huge pages, and `cell prepare`. The hosts are shared: equal machines differ by up to 1.4 times, and steal time comes in episodes. **Each figure is from one run.**

```sh
remote export -export-listen 0.0.0.0:7440    # on each machine
dataset="-tables 400 -rows 6000000 -source-neighbours 9000 -source-neighbour-rows 19700000 -neighbours 2000 -neighbour-rows 4400000"
remote seed $dataset > tenancy.yaml; remote copy $dataset    # then tenancy apply, cell add and cell prepare
remote run $dataset -writes 1000 -reads 2000 -neighbour-writes 220 -neighbour-reads 220 -source-load 4.5 -connections 200 \
  -moves 1 -purge-every 1 -interval 1s -control 40s -breakdown breakdown.md -machine source=HOST:7440 -machine target=HOST:7440    # and so on
```

## The limit

| Resource | Measured on these machines | For this move | Time, s |
|---|---|---|---|
| Disk | 3 GB/s in sequence, 40,000 to 65,000 random pages a second, `fsync` in 0.15 ms | Read 10 GB of heap twice, write 6 GB | 9 |
| Network | 70 to 210 MB/s on one connection | 2.5 GB, once | 12 at best |
| Plain `COPY` of idle cells, without verification | `remote copy` | 8 streams | 22 |
| The same | | 2 streams, which is the default throttle's budget | 51 |

So **22 s** is the limit until the flip on idle cells, and **51 s** that of a move that takes two cores of each cell. The audit has to read the source's heap once, which takes the disk 3 s.

## Commit 16e3dae3

The flip came after **182 s, which is 8 times the limit and 3.6 times that of two cores.** The audit then took 1,128 s. The purge was stopped after 185 s, at 4% of the rows; its rate projects to 50 minutes.
The history of 8.9 million operations and all 31.7 million rows were right. One request of the tenant timed out after 10 s, during the audit.

| Phase | Duration, s | Units | Half, s | 90%, s | Last, s | Why the last were last |
|---|---|---|---|---|---|---|
| Preflight | 32 | | | | | Serial steps: the slot's wait for long writers 6 s, the tables' sizes 15 s, the search for orphans 5 s |
| Copy and verification | 143 | 6,044,106 rows copied | 99 | 131 | 141 | No tail. The first half was slow: the budget fell to 0.25 during an episode of steal time. |
| | | 400 tables verified | 102 | 108 | 142 | Tables of medium size, all within one second |
| Ready | 6 | | | | | Long writers 3 s, `ANALYZE` 2.5 s |
| Flip | 0.089 | 129 routers that held a write, from the target's first response | 0.22 | 0.96 | 1.09 | The target ran at 7 of 8 cores, and started 67 backends in a second. |
| Audit | 1,128 | 494 chunks | Not recorded | About 780 | 1,128 | Large chunks, at the 1,000 pages a second that each of two streams allows itself |

| Median, p99, maximum in ms | The tenant's writes | Its reads | The source's other writes | The target's other writes |
|---|---|---|---|---|
| Without a move | 13, 63, 170 | 6, 31, 261 | 14, 61, 276 | 12, 50, 126 |
| Preflight | 15, 218, 2,045 | 7, 105, 2,484 | 17, 204, 2,367 | 13, 140, 363 |
| Copy | 16, 119, 2,546 | 7, 62, 2,682 | 18, 119, 2,546 | 17, 102, 261 |
| Audit | 15, 408, 10,118 | 7, 89, 7,754 | 16, 208, 2,103 | 18, 243, 7,102 |
| Purge | 15, 220, 2,844 | 8, 97, 2,856 | 20, 344, 810 | 20, 237, 1,998 |

In the next table, the five percentages are of all cores. *Sending* is the cores of the tunnels, which are part of the first two percentages.

| Machine | Phase | User, system, I/O wait, idle, steal, % | Cores: the move, clients, sending | Disk busy, % | MB/s sent, received |
|---|---|---|---|---|---|
| Source | Without a move | 33, 21, 1, 39, 5 | 0, 3.5, 0.8 | 24 | 2, 3 |
| | Copy to 90% | 43, 22, 1, 28, 6 | 0.8, 3.4, 0.8 | 27 | 21, 3 |
| | Audit | 18, 15, 1, 51, 14 | 0.3, 1.6, 0.6 | 28 | 1, 2 |
| | Purge | 27, 15, 2, 49, 7 | 0.5, 2.1, 0.5 | 30 | 1, 1 |
| Target | Copy to 90% | 18, 11, 1, 63, 8 | 0.9, 0.8, 0.4 | 12 | 1, 18 |
| | Audit | 26, 19, 1, 43, 11 | 0.2, 2.5, 0.7 | 23 | 2, 2 |
| Mover | Copy to 90% | 4, 11, 0, 83, 3 | 0.3, 0, 0.3 | 0 | 18, 19 |
| 100 routers | Copy to 90% | 8, 15, 0, 65, 12 | 0, 1.0, 0.8 | 0 | 3, 2 |
| A controller | Copy to 90% | 8, 13, 0, 77, 2 | 0.25, 0, 0.2 | 2 | 0, 0 |

| Phase | What the move waited for | Its sessions, on average |
|---|---|---|
| Copy to 90% | The throttle all the time: the source's steady rate 82%, its commit latency 8%, the target 6% | Source: 1.4 in `ClientWrite`, 1.3 running. Target: 2.8 in `ClientRead`, 1.0 running. |
| Audit | Its own pacing 45%, the steady rate 27%, the target's p99 15% | Source: 0.9 in `PgSleep`, 0.4 running |
| Purge | The allowance for evicted dirty pages 63%, of which the clients alone cause about 20 MB/s | Source: 0.5 running |

**No machine was busy: the move waited for its own throttle.** It used less than one core of each cell, of a budget of two.

## Commit 43631d91

This is the same job after the physical scan, the guard's omission, the smaller fence and the adaptive pool. The source's machine was replaced for its steal time, and the new one had 20% of it during the copy.
Plain `COPY` took 22 s again.

The flip came after **219 s, which is 10 times the limit and no gain,** and the purge ended after 1,906 s. No write was lost and no read was stale, in 11.1 million operations and 31.9 million rows.
**The check failed on five requests of the target's other tenants, which timed out after 10 s,** as did 64 of the tenant. During the audit the target had 37% steal time for 40 s, and about 100 writers queued for the hottest row.

| Phase | Duration, s | Units | Half, s | 90%, s | Last, s | Why the last were last |
|---|---|---|---|---|---|---|
| Preflight | 31 | | | | | Serial steps, as before |
| Copy and verification | 182 | 6,042,653 rows copied | 110 | 166 | 172 | No tail |
| | | 400 tables verified | 144 | 172 | 182 | Tables of medium size, all within one second |
| Ready | 7 | | | | | Long writers 3.5 s, `ANALYZE` 2.5 s |
| Flip | 0.108 | 139 routers that held a write, from the target's first response | 0.07 | 0.63 | 0.93 | The target ran at 6.4 of 8 cores, and started 10 backends in a second. |
| Audit | 706 | 499 chunks | 678 | 703 | 706 | No tail: the first 114 chunks took 550 s. |
| Purge | 980 | 6,237,981 rows deleted | 483 | 856 | 904 | The vacuum takes the last 76 s. |

| Median, p99, maximum in ms | The tenant's writes | Its reads | The source's other writes | The target's other writes |
|---|---|---|---|---|
| Without a move | 12, 77, 198 | 6, 40, 172 | 14, 81, 200 | 13, 76, 137 |
| Preflight | 16, 180, 724 | 9, 174, 760 | 20, 164, 752 | 25, 120, 172 |
| Copy | 20, 199, 1,105 | 9, 177, 1,090 | 22, 194, 1,113 | 14, 94, 420 |
| Audit | 16, 3,654, 22,110 | 7, 184, 14,509 | 14, 237, 1,745 | 19, 500, 14,164 |
| Purge | 13, 263, 3,522 | 6, 136, 2,555 | 13, 165, 882 | 16, 271, 1,677 |

| Machine | Phase | User, system, I/O wait, idle, steal, % | Cores: the move, clients, sending | Disk busy, % | MB/s sent, received |
|---|---|---|---|---|---|
| Source | Without a move | 28, 19, 1, 46, 5 | 0, 2.9, 0.7 | 24 | 2, 3 |
| | Copy to 90% | 35, 22, 1, 23, 20 | 0.6, 3.0, 0.8 | 30 | 18, 3 |
| | Audit to 90% | 16, 14, 1, 62, 6 | 0.3, 1.3, 0.6 | 21 | 2, 2 |
| | Purge to 90% | 19, 14, 1, 61, 4 | 0.4, 1.4, 0.6 | 23 | 1, 1 |
| Target | Copy to 90% | 15, 9, 1, 71, 5 | 0.7, 0.6, 0.4 | 9 | 2, 15 |
| | Audit to 90% | 23, 18, 1, 45, 13 | 0.2, 2.2, 0.7 | 24 | 2, 2 |
| Mover | Copy to 90% | 4, 10, 0, 81, 5 | 0.3, 0, 0.3 | 0 | 15, 17 |
| 100 routers | Copy to 90% | 9, 15, 0, 67, 9 | 0, 1.1, 0.8 | 0 | 3, 2 |
| A controller | Copy to 90% | 8, 14, 0, 75, 3 | 0.25, 0, 0.2 | 2 | 0, 0 |

| Phase | What the move waited for | Its sessions, on average |
|---|---|---|
| Copy to 90% | The source's steady rate 57%, its clients' latency 21%, the target's WAL allowance 15% | Source: 1.1 running, 0.6 in `ClientWrite`. Target: 3.1 in `ClientRead`, 0.8 running. |
| Audit to 90% | The steady rate 53%, which is charged for the sleeps too; no signal 41% | Source: 1.2 in `PgSleep`, 0.3 running |
| Purge to 90% | The source's steady rate 72% | Source: 0.4 running |

| What changed | 16e3dae3 | 43631d91 |
|---|---|---|
| The source's backends, and their least available memory in the copy, GB | About 310; 10.4 | About 250; 14.2 |
| The clients' cores on the target after the flip, which is the same machine | 2.5 | 2.2 |
| The longest request of the source's other tenants in the copy, s | 2.6 | 1.1 |
| The move's CPU on the source during the copy, s | 125 | 120 |
| Audit, s | 1,128 | 706 |
| Purge, rows a second | About 2,000, in its first minutes | 6,900 |

### What stands in the way

- **The throttle, and not the work.** The copy needs about 120 CPU-seconds on each cell, which is 60 s at its budget of two cores. It takes three times that. Checks are charged their elapsed time, and the latency signals cannot tell
  steal time from the move. They cut the budget to 0.25 even while the move is charged 0.02, and a recovery at 5% a second takes 40 s.
- **The audit sleeps.** A statement loads 1,000 pages a second, and more only while the server's evictions are mostly clean. On a source whose data exceeds `shared_buffers`, the clients alone keep about half of them dirty. Unthrottled, it took 23 s.
- **References.** In a copy with e0566775, their checks took 232 session-seconds on the source, the extraction 252 and the hashes 78.
- **Preflight** alone exceeds the limit.
- **A router with one backend cannot isolate a neighbour** from a tenant whose writers wait for a lock. 200 routers share about 310 connections here, since memory does not allow more.

## 100 cutovers, against the peer

The goal is a median and a maximum write stall of at most half of the peer's, and no write of 1 s. **All three are missed.** Commit 43631d91, two routers, default settings, and cells at 40% to 50% CPU before steal time.

```sh
remote run -native-schema -tables 400 -rows 400000 -neighbours 200 -neighbour-rows 200000 -long-writers 0 \
  -writes 2000 -reads 2000 -neighbour-writes 130 -connections 64 -interval 8s -moves 50 -control 65s -peer
```

| Median, maximum in ms | Cutovers | Write stall | Read stall | Pause | Stalls of 1 s | Aborted attempts | Failed requests | Mean steal time of the cells, % |
|---|---|---|---|---|---|---|---|---|
| Installation A | 50 | **345, 6,675** | 118, 1,188 | 134, 461 | 11 | 9 | 7 with 40001 | 5, 3 |
| Its peer | 50 | 252, 837 | 232, 528 | | 0 | | 0 | 10, 4 |
| Installation B | 50 | **361, 13,266** | 174, 9,923 | 129, 1,039 | 14 | 2 | 1 with 40001 | 7, 5 |
| B at 1,300 writes/s, with a fifth of each core withheld | 16 | **420, 11,707** | 236, 9,424 | 216, 539 | 4 | 1 | 0 | 6, 7 |
| Its peer | 16 | 369, 689 | 394, 780 | | 0 | | 0 | 2, 6 |

All histories were right. A real-time process on each core withheld the CPU, 10 ms at a time.

- **The hosts were too noisy for a firm comparison.** Each of Cellshift's three runs had an overloaded control, with a longest write of 0.8 to 15.7 s. A first run on A was abandoned after four cutovers, at 57% steal time.
  Of the 25 stalls of 1 s, 18 had over 10% steal time on a cell, and two showed an autovacuum worker. The peer stayed below 1 s with as much steal time, though.
- Of A's cutovers with at most 3% steal time during the longest write, Cellshift's 29 have a median of 231 ms and a maximum of 1,319, and the peer's 11 have 228 and 345.
- **A flip follows its request after 5.5 s,** where [earlier code](cutover-at-peak-load.md#where-the-time-goes) took 2 s, and a stall is the longest write of that period. The peer takes 0.07 s.
  3.6 s of it raise the target's 300 sequences, in one transaction of 12 ms each, at every cutover.
- **No round runs meanwhile,** and changes older than 3 s are spooled. All 12 aborted attempts ended with "waiting for spooled changes to be applied".
- **The drain takes 60 ms,** against 20 with that earlier code. In the slow ones, single statements of the final round take 20 to 60 ms: the extraction, the deletion and the check of references.
- B's peer at full load is discarded. `remote run` and `remote pooler` had different values of `-pooler-directory`, so PgBouncer never changed its cell, and the history was right all the same. The target's idle CPU showed it.

Rounds during the preparation of the sequences (`bench/remote/rounds_during_preparation.patch`) were the obvious remedy, and showed no gain: 3 of 20 attempts aborted and the median drain was 138 ms, against 1 of 13 and 87 ms without them.
Those were consecutive runs on the same noisy machines, on different commits. [Sharing a transaction](sequences-and-purge-searches.md) came later.

## Hard cases

| Case | Commit | Result |
|---|---|---|
| The same job, `-unthrottled` | 16e3dae3 | Preflight 32 s, copy 105 s, ready 16 s, audit 23 s, purge 271 s. The source was 94% busy, with 4.7 cores for its clients and 1.5 for the move. The rounds fell 19 s behind, **the pause took 1,220 ms, and one write 5,142 ms**, of which 214 were in its client's queue. More than half of the purge's session time was the search for referrers. No request failed, and the history was right. |
| 2,000 writes/s of the tenant and 2,000 of its neighbours, with a tenant of 250 MB and 57% steal time on one machine of routers | 16e3dae3 | Overloaded without a move. Up to 110 writers queue for the hottest row, whose lock is held across round trips. They occupy the one or two backends of each router, so **41 requests of neighbours timed out after 10 s**. Once behind, the writers wait for the MultiXact buffers and never recover. The move still committed its first attempt, with a pause of 124 ms, and no row was wrong. |
| The same job on a source that is 65% busy | e0566775 | 331 s to the flip, with a pause of 427 ms. A short saturation made all routers open backends, up to 30 a second, and exhausted the budget. Reads on routers that could then not grow took up to 7.3 s. 43631d91 grows more slowly. |
| Disks of 12,000 operations and 250 MiB a second | c2fd7450 | 213 s to the flip, with a pause of 216 ms. **Preflight raised the write p99 of the source's other tenants from 248 to 2,660 ms,** with 33 backends waiting for `WALWrite` on average, and the copy to 966 ms. The control was overloaded. The history was right. |
| A round trip of 7 ms, at 700 writes/s | 18cac5c4 | Six cutovers had pauses of 185 to 488 ms. The source then had over 50% steal time, and the run was stopped without a check. |
| Memory | 16e3dae3 | 310 backends take 14 GB within five minutes, and 18 GB at most. |
| `cell add` | 16e3dae3 | 50 s for each cell: 120 ms of the server's CPU for each table, mostly in scans of `pg_class`. 43631d91 takes 25 s. |
