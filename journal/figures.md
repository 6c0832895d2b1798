# The published figures

## Problem

The earlier docs/performance.md favoured Cellshift. It omitted `hybrid`, gave Cellshift 16 streams against the peers' 8, and led with an unthrottled move with huge pages.
It had no CPU cost, and timed a catch-up whose log Cellshift had already read. The page now has one figure per question, and this entry has the runs.
No two timed runs overlapped; the last minute of the guard's comparison ran during another machine's build. All machines are AMD EPYC virtual machines without huge pages, with PostgreSQL 18.

## The final code

Commit 40e848c3, on five otherwise idle 32-core AMD EPYC virtual machines, one after the other, with PostgreSQL 18 and the data on tmpfs. The commands are those of [the performance page](../docs/performance.md).
One binary of each benchmark measured all versions, so the workload is the same. `-released` omits the keys of the tenancy file that an earlier version rejects, so b444a288 and ae183c78 ran without `guarded_roles`.
`bench/router` cannot start b444a288, which lacks a flag that it passes. These are all runs. Each history that was checked was right, and the mean steal time was at most 1.3%. That figure was lost for the release behind 200 routers.

### The final code's cutovers

Times are the median and the maximum in ms. The page's read stall and pause have the median of the three runs' medians.

| In order | Write stall | Read stall | Pause | Longest write of the controls | Command to flip | Aborted attempts | Failed requests | The source's neighbours' write p99: control, series | Series, s |
|---|---|---|---|---|---|---|---|---|---|
| b444a288 | 117, 3,461 | 69, 3,153 | 57, 431 | 20 | 2,184, 6,298 | 0 | 4 | 8.7, 4,334 | 140 |
| 40e848c3 | 42, 706 | 28, 1,303 | 25, 171 | 20 | 1,992, 5,805 | 1 | 7 | 7.2, 396 | 121 |
| `native-8` | 31, 88 | 30, 78 | | 22 | 13, 25 | | 0 | 6.1, 7.3 | 41 |
| b444a288 | 95, 5,046 | 55, 4,135 | 54, 385 | 22 | 1,929, 9,351 | 1 | 7 | 8.4, 4,661 | 126 |
| 40e848c3 | 37, 1,018 | 28, 2,383 | 24, 280 | 24 | 2,009, 5,210 | 0 | 3 | 6.9, 318 | 117 |
| `native-8` | 29, 70 | 30, 70 | | 48 | 11, 38 | | 1, with 08P01 | 5.7, 6.9 | 41 |
| b444a288 | 100, 5,650 | 56, 4,982 | 56, 195 | 17 | 1,985, 7,947 | 0 | 14 | 8.5, 5,366 | 127 |
| 40e848c3 | 37, 397 | 27, 1,290 | 23, 119 | 24 | 1,920, 3,722 | 0 | 6 | 7.6, 204 | 116 |
| `native-8` | 28, 64 | 28, 69 | | 40 | 13, 40 | | 0 | 5.0, 6.1 | 41 |

The source used 4.4 to 5.7 cores in its control, and 51% to 72% of the machine was idle. So these are not the cells near their capacity that the goal names.
Each run of Cellshift has two long stalls, about a minute apart, which is the interval of autovacuum. No profile confirmed that cause. A series of the peer is shorter than that interval.

```text
40e848c3, run 1: 60 46 71 57 42 45 41 706 80 43 70 35 117 35 44 45 40 26 38 34 33 41 35 38 40 74 238 48 39 62 47 39 32 36
40e848c3, run 2: 51 52 37 36 29 33 36 599 36 30 71 34 36 33 31 58 48 34 42 66 33 57 30 43 33 29 34 1018 56 53 41 40 40 47
40e848c3, run 3: 55 52 41 43 35 34 130 320 51 42 41 48 34 32 32 59 41 36 31 28 27 33 30 26 31 42 397 148 37 34 56 29 31 38
b444a288, run 1: 180 207 153 184 204 1827 162 126 113 130 119 117 100 99 86 115 96 119 119 92 80 73 3461 185 136 84 131 89 120 103 76 108 92 73
b444a288, run 2: 123 132 101 103 91 72 82 94 104 1197 122 113 81 108 111 71 75 88 95 83 74 96 86 88 106 99 89 121 5046 136 97 89 75 76
b444a288, run 3: 202 111 104 109 106 100 108 86 74 2027 128 100 95 93 108 88 96 112 90 86 104 97 73 88 104 93 98 81 263 5650 178 115 126 96
native-8, run 1: 88 50 36 37 27 28 31 32 24 34 29 30 38 31 31 32 30 25 26 25 35 32 23 30 34 31 33 30 36 34 28 28 37 35
native-8, run 2: 70 39 32 26 28 29 30 26 33 28 34 31 35 28 29 31 34 29 25 28 37 30 24 26 25 20 30 31 25 25 33 27 37 28
native-8, run 3: 64 44 31 28 29 30 24 27 27 28 26 27 29 28 30 29 29 25 23 25 32 33 36 20 24 33 26 27 23 34 27 32 24 34
```

### The final code's unthrottled moves

The first two runs of the final code are of adb07308, which differs in one rule of the throttle. My limit for the whole series skipped its third runs and `hybrid`'s, so those are from another machine.

| Scenario | Version | Move, s | Preflight | Copying | Verifying | Pause, ms | Longest write, ms | CPU-seconds: source; target | Mover, MB |
|---|---|---|---|---|---|---|---|---|---|
| `basic` | ae183c78 | 24.4, 26.4, 21.6 | 1.8, 1.5, 1.4 | 21.4, 23.9, 19.2 | 0.6, 0.6, 0.6 | 53, 76, 54 | 60, 90, 71 | 146, 135, 111; 168, 168, 137 | 99, 99, 96 |
| | b444a288 | 22.3, 23.7, 24.4 | 2.3, 2.3, 2.6 | 18.9, 20.6, 21.0 | 0.5, 0.3, 0.2 | 29, 38, 39 | 84, 79, 80 | 120, 126, 137; 150, 157, 168 | 132, 121, 123 |
| | Final | 25.6, 29.9, 27.3 | 2.6, 2.8, 2.7 | 20.4, 24.0, 21.5 | 1.9, 2.2, 2.1 | 25, 30, 24 | 55, 48, 48 | 121, 142, 130; 155, 171, 163 | 208, 205, 198 |
| | `hybrid-8` | 16.3, 18.5, 18.7 | | | | | 39, 69, 59 | 59, 69, 72; 89, 100, 102 | |
| `empty` | ae183c78 | 12.1, 12.4, 11.8 | 0.5, 0.5, 0.5 | 11.1, 11.4, 10.9 | 0.3, 0.3, 0.3 | 31, 34, 29 | 47, 63, 51 | 61, 66, 63; 68, 73, 70 | 69, 68, 74 |
| | b444a288 | 12.3, 16.8, 15.4 | 1.1, 1.2, 1.2 | 8.5, 9.8, 9.6 | 1.7, 4.8, 3.7 | 49, 48, 50 | 105, 94, 102 | 61, 79, 72; 62, 72, 68 | 119, 116, 110 |
| | Final | 14.9, 15.9, 15.4 | 1.2, 1.2, 1.3 | 11.3, 11.9, 12.3 | 1.4, 1.6, 1.1 | 27, 27, 32 | 51, 55, 61 | 64, 66, 66; 69, 72, 71 | 151, 160, 146 |
| | `hybrid-8` | 7.5, 7.7, 7.0 | | | | | 33, 36, 36 | 28, 28, 25; 43, 44, 41 | |

**`basic` has become 15% slower than in the release,** and the ranges do not overlap. Half of the difference is in `verifying`. The mover's memory rose by two thirds. Neither was profiled.
The first version is faster than the final code in both scenarios. One request failed with 40001 in the first `basic` run of b444a288, and one in the third of the final code.

### Behind 200 routers, with the default throttle

| Version; the source's other writes/s | Move, s: preflight, copying, verifying, ready | Audit and purge, s | Longest write, read, ms | Neighbours' write p99 without and with it: source; target | Mover, MB |
|---|---|---|---|---|---|
| 40e848c3; 11,333 | **Overloaded without a move.** 28 s of preflight, and two thirds of the rows at the timeout. 93 connection errors, and no check. | | 22,699, 1,636 | 6,787, 14,426; 22, 48 | 164 |
| 40e848c3; 5,000 | 43.6: 10.0, 25.9, 1.7, 5.9 | 54.6 | 685, 751 | 8.9, 15.8; 8.6, 28.8 | 200 |
| The same, on the next machine | 50.3: 14.3, 27.9, 1.9, 6.1 | Unfinished 100 s after the move's start | 802, 785 | 9.4, 34.5; 9.3, 23.3 | 196 |
| b444a288; 5,000 | **Overloaded without a move,** with writes 36 and 39 s behind. Still in preflight at the timeout, with clients 2 minutes behind, and no check. | | | | |
| 40e848c3; 5,000 | 43.4: 10.8, 25.0, 1.2, 6.3 | 41.5 | 573, 565 | 8.3, 13.2; 8.1, 18.1 | 214 |

The benchmark printed no pause for these runs, which end with a purge. The smaller load of [the release's overload](many-routers-on-an-idle-machine.md#the-load-without-a-move) stayed on schedule in one more run.

### What the machine carries

`bench/move standin -size 1GB -source-size 3GB -target-size 200MB -warm-up 10s -window 15s`, stopped after its controls, so without a move or a check. One run each.
The first three have 200 routers and `-reads 2000 -tables 100`. Cores and connections are from the source's control.

| Version and load | Writes behind schedule, s: source's control, target's | Idle, % | Cores: PostgreSQL, routers, clients, controllers | The source's connections | Its backends that wait for `BufferContent`, `WALInsert` |
|---|---|---|---|---|---|
| afa9ad7f, 11,333 writes/s of the source's other tenants | **24.7, 20.1** | 23 | 13.6, 4.9, 5.2, 0.7 | 471 | 93, 48 |
| 40e848c3, the same | 0.07, **3.2** | 27 | 13.3, 5.6, 5.3, 0.7 | 401 | 13, 22 |
| 40e848c3, 8,000 | 0, 0.01 | 39 | 8.6, 4.6, 4.9, 0.7 | 215 | Below 0.2, 1 |
| 40e848c3, the full load with 400 tables and 20,000 reads/s, `-routers 8` | **6.8, 5.2;** reads **10.1, 12.3** | 18 | 12.7, 6.0, 6.3, 0.3 | 119 | Below 1, 5 |

afa9ad7f [had carried its load](stand-in.md) once, with 6 GB of neighbours. Here it did worse than the final code, so these runs show no regression.

### The final code's CPU ratios, router and catch-up

Both binaries alternated in one process. pgbench had cores 0 to 9, pgx 10 to 21, and the router's benchmark the rest. The unfenced server took 328 to 543 µs for a transaction.

| State | Workload | pgbench: b444a288 | 40e848c3 | pgx: b444a288 | 40e848c3 |
|---|---|---|---|---|---|
| No move | Mixed | 1.21, 1.14, 1.12, 1.25, 0.90 | 1.04, 1.08, 0.97, 1.15, 0.98 | 1.16, 1.18, 1.31, 1.07, 1.29 | 1.12, 1.18, 1.21, 1.08, 1.12 |
| | Writes | 1.46, 1.36, 1.22, 1.51, 1.40 | 1.13, 1.12, 1.07, 1.12, 0.97 | 1.37, 1.33, 1.15, 1.22, 1.18 | 1.22, 1.25, 1.08, 1.07, 1.13 |
| Neighbour | Mixed | 1.15, 1.15, 1.16, 1.19, 1.18 | 1.10, 1.07, 1.15, 1.12, 1.14 | 1.20, 1.23, 1.17, 1.26, 1.27 | 1.16, 1.23, 1.17, 1.22, 1.29 |
| | Writes | 1.54, 1.42, 1.60, 1.58, 1.63 | 1.16, 1.23, 1.57, 1.31, 1.45 | 1.61, 1.65, 1.46, 1.44, 1.57 | 1.54, 1.47, 1.49, 1.33, 1.31 |
| Old copy | Mixed | 1.19, 1.22, 1.19, 1.14, 1.16 | 1.28, 1.04, 1.03, 1.00, 1.01 | 1.28, 1.27, 1.29, 1.21, 1.30 | 1.23, 1.17, 1.24, 1.25, 1.18 |
| | Writes | 1.66, 1.65, 1.76, 1.67, 1.65 | 1.34, 1.30, 1.41, 1.34, 1.26 | 1.37, 1.58, 1.47, 1.62, 1.33 | 1.36, 1.48, 1.43, 1.50, 1.41 |
| Moving | Mixed | 2.82, 2.87, 3.06, 2.97, 3.29 | 1.23, 1.23, 1.26, 1.31, 1.30 | 2.86, 3.03, 3.46, 3.20, 3.42 | 1.28, 1.29, 1.38, 1.26, 1.40 |
| | Writes | 3.43, 4.04, 3.53, 3.51, 3.66 | 1.79, 1.78, 1.72, 1.73, 1.82 | 3.70, 3.83, 3.78, 3.82, 3.61 | 1.85, 1.76, 1.65, 1.65, 1.76 |

All 16 medians fell. The gain is clear for the moving tenant and for pgbench's writes; pgx's other ranges overlap. The fence's triggers are those of c528b943, whose medians on another machine were up to 0.09 higher.

| Thousands of queries a second | Router | PgBouncer | Direct |
|---|---|---|---|
| Simple | 24.6, 25.8, 24.3 | 28.1, 30.1, 26.4 | 65.8, 70.5, 64.5 |
| Extended | 20.4, 23.3, 24.4 | 26.4, 32.6, 29.8 | 60.6, 60.9, 61.4 |
| Prepared | 24.7, 25.3, 27.2 | | 107.9, 109.5, 102.7 |

The catch-up applied 30,816 and 31,459 writes a second, and `native-8` 15,476 and 15,929. The series' time limit skipped the third pair. Both runs of Cellshift were flagged as overloaded, and neither of the peer's.

## The primary's CPU time

`bench/fence -binary cellshift-0e62bd1 -binary cellshift-b8b33b8 -rounds 5 -transactions 6000` on an idle 8-core machine; steal time 0%. The older binary was built with failpoints.

| State | Workload | 0e62bd1 | b8b33b8 | Goal |
|---|---|---|---|---|
| No move | Mixed | 1.29, 1.30, 1.77, 1.42, 1.32 | 1.00, 1.05, 1.23, 1.06, 1.11 | 1.08 |
| | Writes | 1.55, 1.64, 1.49, 1.75, 1.47 | 1.21, 1.15, 1.07, 1.18, 1.00 | 1.15 |
| Neighbour of a move | Mixed | 1.35, 1.42, 1.33, 1.44, 1.40 | 1.15, 1.17, 1.36, 1.10, 1.15 | 1.08 |
| | Writes | 1.57, 1.62, 1.76, 1.78, 1.66 | 1.68, 1.55, 1.58, 1.65, 1.53 | 1.15 |
| Neighbour of an old copy | Mixed | 1.50, 1.59, 1.50, 1.43, 1.54 | 1.10, 1.27, 1.10, 1.10, 1.20 | 1.08 |
| | Writes | 1.86, 1.67, 1.80, 1.62, 1.81 | 1.63, 1.56, 1.58, 1.52, 1.60 | 1.15 |
| Moving | Mixed | 1.62, 1.59, 1.63, 1.65, 1.58 | 1.33, 1.31, 1.30, 1.35, 1.32 | 1.25 |
| | Writes | 2.18, 2.31, 2.38, 2.33, 2.36 | 2.11, 2.17, 2.18, 2.15, 2.19 | 1.40 |
| Reverse replication | Mixed | 1.55, 1.43, 1.48, 1.50, 1.44 | 1.24, 1.23, 1.24, 1.18, 1.12 | 1.25 |
| | Writes | 2.03, 2.32, 2.39, 2.40, 2.30 | 2.01, 1.98, 2.13, 2.07, 2.00 | 1.40 |

The unfenced server took 105 to 157 µs per mixed transaction and 138 to 212 µs per write transaction. The medians without a move just meet their goals, within a spread that is wider
than the margin. During a move, writes have gained only 5% to 13%; [fence-cpu.md](fence-cpu.md) has the profile and the limit.

`bench/fence -scenario bulk -interleave -states idle,neighbour,old-copy`, b8b33b8, the same machine. The median and the worst of three runs, for one to four parents:

| State | COPY | UPDATE |
|---|---|---|
| No move | 1.16 (1.17), 1.13 (1.13), 1.15 (1.15), 1.12 (1.13) | 1.18 (1.19), 1.17 (1.18), 1.17 (1.23), 1.18 (1.34) |
| Neighbour of a move | 2.05 (2.08), 2.03 (2.11), 1.98 (2.13), 1.66 (1.74) | 1.68 (1.72), 1.81 (1.85), 1.76 (1.85), 1.75 (1.92) |
| Neighbour of an old copy | 13.6 (13.6), 13.7 (13.7), 13.7 (13.8), 1.67 (1.69) | 1.78 (1.80), 1.60 (1.98), 1.88 (1.92), 1.86 (2.01) |

`bench/fence -scenario session`, one run. A backend that has written each of 400 tables, in MB and cached plans:

| State | Unfenced | 0e62bd1 | b8b33b8 |
|---|---|---|---|
| No move | 25.8; 1,001 | 110.4; 3,703 | 67.0; 1,402 |
| A neighbour | | 110.4 to 112.0; up to 3,720 | 96.5; 2,017 |
| The moving or moved tenant | | 115.5 to 117.1; up to 4,038 | 96.2 to 96.8; up to 2,028 |

### The guard's last two changes

`bench/fence -workloads mixed -states idle,moving -rounds 9 -transactions 8000` with both binaries, on another 8-core machine with up to 2% steal time. Its unfenced server took 386 to 470 µs,
three times as long as above.

| State | Build | Median | Runs |
|---|---|---|---|
| No move | c1c75e0 | 1.16 | 1.18, 1.12, 1.14, 1.21, 1.33, 1.23, 1.16, 1.09, 1.13 |
| | b10849e, with folded guards and the announcement | 1.13 | 0.90, 1.26, 1.17, 1.14, 1.13, 1.04, 1.21, 1.13, 1.06 |
| Moving | c1c75e0 | 1.71 | 1.68, 1.51, 1.71, 1.45, 1.75, 1.82, 1.56, 1.92, 1.90 |
| | b10849e | 1.57 | 1.57, 1.45, 1.57, 1.31, 1.59, 1.65, 1.55, 1.68, 1.47 |

Without a move the gain is within the noise. For the moving tenant the later build was lower in all nine rounds. On this machine both goals are missed.

## Against the previous release

`bench/move basic -unthrottled -warm-up 6s -window 4s`, alternating on a fresh 32-core machine; steal time 2.4% in the second run of 75a6c20, and about 0.1% otherwise.
Each commit ran its own benchmark. The later one had `-long-writers 0`, and its workload still has locking reads and a hot row, which the earlier one lacks.

| | 0e62bd1 | 75a6c20 |
|---|---|---|
| Move, s | 18.67, 17.65, 16.60 | 18.46, 18.76, 17.97 |
| Preflight, s | 1.57, 1.18, 1.12 | 1.56, 1.62, 1.48 |
| Copying, s | 16.51, 16.02, 15.03 | 16.30, 16.56, 15.97 |
| Ready, s | 0.09, 0.08, 0.08 | 0.25, 0.25, 0.21 |
| Pause, ms | 38, 17, 20 | 26, 25, 28 |
| Longest write at the flip, ms | 64, 46, 38 | 69, 43, 61 |
| Longest read at the flip, ms | 17, 19, 17 | 41, 23, 47 |
| Source neighbours' p99 ratio | 1.72, 1.98, 1.75 | 1.47, 1.82, 1.92 |
| Target's | 2.05, 2.21, 1.90 | 1.77, 2.28, 2.10 |
| Mover's peak MB | 116, 119, 113 | 132, 131, 132 |
| The tenant's errors | 0, 0, 0 | 2, 0, 0 |

The median is 4.6% higher, inside the earlier range. The longest read at the flip is higher in every run; that was not investigated.
The two errors passed the history check. Their SQLSTATE was in a log that the command did not keep, so their cause is unknown.

## Against the peers

The two commands of docs/performance.md, 8cae08a, three rounds on a fresh 32-core machine. The host became contended after the first round, so this is one valid run and not three.
The benchmark marked only `native-8` of round 2 as overloaded, but the neighbours' p99 before the move was 23 to 683 ms in all of that round, against 4 to 6 in the first.

| Round | Method | Steal, % | Move, s | p99 ratios: source, target | Longest write, read, ms |
|---|---|---|---|---|---|
| 1 | Default throttle | 0.0 | 29.4 | 1.73, 1.74 | 56, 29 |
| | Unthrottled | 1.6 | 17.1 | 1.66, 1.71 | 78, 60 |
| | `hybrid-8` | 0.1 | 11.8 | 1.89, 1.96 | 45, 42 |
| | `native-8` | 0.1 | 20.1 | 2.21, 2.29 | 56, 51 |
| 2 | Default throttle | 21 | 68.2 | 13.4, 1.07 | 1,109, 96 |
| | Unthrottled | 44 | 39.2 | 278, 183 | 16,993, 1,026 |
| | `hybrid-8` | 39 | 25.3 | 1.63, 3.68 | 7,522, 588 |
| | `native-8` | 19 | 30.3 | 2.82, 0.84 | 1,207, 160 |
| 3 | Default throttle | 18 | 71.6 | 188, 12.1 | 2,641, 103 |
| | Unthrottled | 23 | 21.2 | 2.51, 3.05 | 116, 36 |
| | `hybrid-8` | 5.4 | 13.1 | 2.10, 2.22 | 77, 75 |
| | `native-8` | 14 | 26.2 | 37.2, 10.5 | 982, 114 |

No client got an error. In round 1, Cellshift's 17.1 s were 2.2 of preflight, 14.5 of copying and 0.4 of the rest: 1.45 times `hybrid`, and 0.85 times `native`.
The default throttle took 1.7 times as long, and gave the neighbours the same ratio as 8 unthrottled streams. Their p99 before the move was 4.1 ms there and 6.0 here, so during it 7 ms against 10.

## A cold cache: one discarded run

75a6c20 on nine machines. Both cells had `shared_buffers` and `effective_cache_size` of 512 MB, `debug_io_direct = data`, and a disk limited to 3,000 operations a second.

```sh
remote run -rows 3000000 -tables 40 -reads 4000 -writes 200 -neighbour-writes 50 -long-writers 0 -moves 1 -interval 130s -after-flip 40s
```

The readers achieved about 1,550 of their 4,000 reads a second and were behind before the move, so the run says nothing about read stalls. Whether the disk or
the number of connections limited them was not examined; repeat it with a lower `-reads`. The move of 1.2 GB took 267 s, of which 30 s were in `ready`, and paused for 97 ms.
The neighbours' write p99 ratios were 0.89 and 1.09. No client got an error, and the history passed.

One result needs a valid run: the tenant's write p99 was 743 ms in the 40 s after the flip, against 32 ms in 40 s before the move. The saturated readers and the copy audit
both used the target's disk then. There was no run without the warming.

## Taken from other entries

| Figure | Entry | Code |
|---|---|---|
| A move off a busy cell | [throttle.md](throttle.md#separate-machines) | The chosen design, before the rule for calibrations |
| Small tenants | [small-tenants.md](small-tenants.md) | The commits of that entry |
| Cutovers | [cutover-pipeline.md](cutover-pipeline.md), [cutover-waits.md](cutover-waits.md), [cutover-tie-break.md](cutover-tie-break.md) | d73e98b on separate machines; earlier commits otherwise |

Not measured on this code: 50 GB, 100 cutovers at the stand-in load, and a target whose indexes exceed its memory.

## Earlier releases

These runs were published with 0e62bd1, and most were measured on the version before it. Unless a section says otherwise: one 32-core machine, huge pages, `fsync` on, loopback, 400 tables.
Unthrottled moves had 16 streams against the peers' 8. The workload had no long writers, which `-long-writers 0` now selects.

### Cutover

In the next table and in the [50 GB move](#50-gb), the tenant makes 2,000 writes/s and 5,000 reads/s, and its neighbours 7,500 writes/s.

```sh
go run ./bench/move cutovers -cutovers 15 -size 200MB -source-size 500MB -target-size 200MB -reads 5000 -source-writes 5000 \
    -warm-up 12s -window 6s -setting max_wal_size=2GB -methods cellshift,native-8 -repeat 3
```

| Longest latency around a cutover, ms | Cellshift | Native replication, with PgBouncer's `PAUSE` |
|---|---|---|
| Writes, median | 26, 27, 28 | 28, 23, 27 |
| Writes, maximum | 43, 40, 44 | 40, 34, 111 |
| Reads, median | 10, 12, 11 | 28, 23, 26 |
| Reads, maximum | 18, 16, 22 | 41, 40, 42 |
| Pause, median | 20, 20, 19 | |

No client got an error and no attempt was aborted. The peer neither verifies nor fences, and has no consensus round.

Those runs are too short to meet an autovacuum pass. Here is one run of 100 cutovers at each load, as median, p99 and maximum in ms.
The control is the longest latency in equally long periods before the move, as median and maximum. No client got an error.

| | Stand-in load (`cutovers`) | Lower load (`cutovers -reads 5000 -source-writes 5000`) |
|---|---|---|
| Write stall | 46, 155, 189 | 27, 70, 91 |
| Its control | 33, 56 | 9, 11 |
| Read stall | 30, 1,879, 1,993 | 11, 48, 69 |
| Its control | 40, 81 | 5, 7 |
| Pause | 26, 93, 113 | 19, 61, 63 |
| Aborted attempts | 2 | 0 |

The longest stalls hit the neighbours too. When autovacuum processes hundreds of tables, every session
[scans its cached plans](cutover-pause.md#autovacuum) for each of them. The stand-in load leaves
about 9 of the 32 cores for that, and the open-loop readers then fall behind.

The pause does not grow with the tenant: it was 20 ms at 10 MB and 18 ms at 50 GB. Its checks of the catalog and the sequences grow with
the number of tables. They take about 3 ms for 400, beside the final round.

#### With a real round trip

`bench/remote` on ten virtual machines with 4 or 8 cores; 40 tables, 500 writes/s and 1,000 reads/s. Each row is one run: the median and the maximum
of 30 cutovers, in ms. The pause is 17 to 24 round trips. [The journal](separate-machines.md) has the commands.

| Round trip between all machines | Write stall | Read stall | Pause |
|---|---|---|---|
| 2.6 ms | 82, 140 | 30, 50 | 62, 72 |
| 3.0 ms | 73, 96 | 32, 65 | 56, 77 |
| 3.4 ms | 77, 130 | 27, 76 | 58, 80 |
| 12 ms | 294, 482 | 72, 155 | 200, 295 |
| 25 ms (15 cutovers) | 759, 1,022 | 178, 306 | 481, 671 |

### Duration of a move

A 2 GB tenant at 2,000 writes/s: `go run ./bench/move basic -unthrottled -warm-up 6s -window 4s -methods cellshift,native-8,copy-8 -repeat 3`.

| | Start to flip, s | Source neighbours' p99, against no move | Target's |
|---|---|---|---|
| Native subscription, 8 workers, not verified | 16.3, 17.3, 15.5 | 2.3, 2.2, 2.4 | 2.2, 2.2, 2.3 |
| Plain `COPY` of the idle tenant, 8 streams | 5.7, 5.4, 5.1 | 3.1, 2.3, 3.1 | 3.1, 2.4, 3.0 |
| Cellshift, `--unthrottled` | 9.0, 8.2, 6.7 | 3.4, 3.9, 2.1 | 3.8, 4.1, 2.4 |
| Its copy phase | 7.5, 6.7, 5.4 | | |
| Cellshift, default throttle (`basic`, one run; the schema has parent rules) | 84 | 1.18 | 1.34 |

The hypervisor took 7% to 8% of the CPU time during the first two unthrottled moves, and at most 1% in every other run.

A 10 MB tenant (`small`, one run) takes 1.6 s with the default throttle.

On 8 cores, 1 GB takes 8.7, 7.7 and 7.8 s unthrottled, against 10.9, 10.9 and 9.9 s for the native subscription. The copy phase takes 7.0, 6.1 and 6.2 s, and plain
`COPY` 4.0, 4.0 and 3.5 s. [The journal](move-cost.md) has the commands for 8 cores.

#### 50 GB

```sh
go run ./bench/move standin -routers 20 -reads 5000 -source-writes 5000 -source-size 3GB -target-size 1GB \
    -setting max_wal_size=4GB -dir /dev/shm/DIR -target-dir /tmp/DIR
```

The source and both logs are on tmpfs, and the target's tables on disk. The machine cannot hold more neighbours, routers or load
beside such a move; [the journal](stand-in.md) has the runs that tried. One run, with the default throttle:

| 106.5 million rows, 2,000 writes/s | |
|---|---|
| Start to verified flip | 1,099 s: preflight 8, copy 1,004, remaining verification 87 |
| Pause | 18 ms |
| Longest write and read at the flip | 46 and 25 ms |
| The same in the whole move | 100 and 53 ms |
| Write p99 without and with the move: tenant | 7.6 and 7.9 ms |
| Source's neighbours | 5.2 and 5.6 ms |
| Target's neighbours | 5.4 and 17.1 ms |
| Mover's peak memory | 104 MB |
| Retained WAL, peak | 731 MB |
| Client errors and history violations | 0 in 16.6 million operations |

#### Projection to 1.4 TB

This is a projection, not a measurement. At the 45 MB/s of the run above, 1.4 TB takes 8.5 hours, and at the 24 MB/s of the throttled 2 GB run 16 hours.
Indexes that exceed the target's memory would lower both rates.
The mover would keep about 90,000 chunk records, and the pause would not change.

#### The brief's ratios, with standbys

```sh
go run ./bench/move ratio -tables 40 -size 700MB -source-size 2300MB -target-size 510MB -routers 2 \
    -writes 200 -reads 2000 -source-writes 1133 -target-writes 250 \
    -setting shared_buffers=128MB -setting wal_buffers=16MB -setting max_wal_size=1GB -setting wal_keep_size=1500MB \
    -setting wal_init_zero=off
```

On 8-core virtual machines without huge pages, where four servers share one disk, with the default throttle. They hold 8.6 GB after the move.

| Memory | 32 GB, four runs | Capped at 4 GB by a cgroup, two runs |
|---|---|---|
| Move, s | 134, 151, 103, 135 | 259, 239 |
| Pause, ms | 44, 40, 39, 82 | 64, 53 |
| Longest write stall, ms | 127, 134, 155, 132 | 172, 192 |
| Source neighbours' p99 before the move, ms | 17, 12, 9, 12 | 25, 16 |
| During it, times that | 11, 3.6, 7.0, 2.8 | 30, 6.7 |
| Target neighbours' p99 before the move, ms | 16, 11, 8, 11 | 21, 14 |
| During it, times that | 3.0, 2.4, 4.6, 3.1 | 2.0, 2.8 |

### Catch-up and decoding

`catchup -methods cellshift,native-8 -repeat 3 -size 200MB`, on an 8-core virtual machine. The figures are thousands of the tenant's writes per second, for a backlog of 30 s.
A paused Cellshift move has already read the log, and a disabled subscription has not.

| Backlog | Cellshift | Native subscription | Medians |
|---|---|---|---|
| Tenant at 15% (`-writes 600 -source-writes 3400`) | 40, 36, 42 | 8.2, 5.8, 6.2 | 6.5 times |
| Tenant only, hot keys (`-writes 3000 -source-writes 0`) | 70, 70, 74 | 28, 36, 39 | 2.0 times |
| The same for 120 s (`-window 120s -native-schema`): over 100,000 distinct keys | 36, 47, 36 | Not measured | |

On separate machines with a round trip of 3 ms, a restarted mover decoded a backlog of a million transactions, 15% of them the tenant's, at
121,000, 181,000 and 164,000 per second. At 23 ms it decoded 164,000.

`peak -size 1GB -unthrottled -streams 4 -setting synchronous_commit=off` sustains 5,900 writes/s of the tenant and 33,500 of its neighbours, and converges.
In one run, the lag's median and p99 were 71 and 134 ms during the copy, and 49 and 89 ms after it.

### Many moves

With the default throttle, `throughput -tenants 100 -size 1GB` moves 3,614 tenants of 10 MB per hour, 8 at a time, and the neighbours' p99 is 1.5 times that without a move (one run).
On 8 cores, 4 at a time, it moves 4,033, 4,377 and 3,141 per hour, and unthrottled 7,677, 9,093 and 7,610. Native subscriptions moved 659 in one run.

32 moves from one source (`concurrent`) take 1.02 times the decoding CPU of one move (one run), and 279, 247 and 269 MB in the mover.
With all 32 cutovers requested at once, the first version stalled writes for up to 1,090 ms.

On separate 4-core machines, with one mover for each pair of cells and 1.6 GB per pair:

| Pairs | MB/s in all |
|---|---|
| 1 | 68, 56, 56 |
| 2 | 98, 97, 99 |
| 4 | 179, 198, 207 |

## The tenant's errors

```sh
go run ./bench/move cutovers -cutovers 60 -long-writers 0 -size 50MB -source-size 50MB -target-size 50MB -source-tenants 100 -target-tenants 100 \
    -reads 2000 -writes 2000 -source-writes 2000 -target-writes 1000 -warm-up 5s -window 5s -dir /dev/shm -setting max_wal_size=2GB
```

One run of the code of 75a6c20 on the idle 32-core machine, on tmpfs, also gave two errors, in 60 cutovers. Both were 40001. Which transactions got
them was not recorded; those that read and then write are the candidates, since a replay fails if it reads other rows. The pause was 12 ms (at most 23), the longest
write 17 ms (59), and the longest read 6 ms (29).

## The 2 GB move against the second version

`bench/move basic -simple-schema -unthrottled -long-writers 0` at 200 writes/s, with `-binary`, on 32 quiet cores, alternately. 0e62bd1 took 17.51, 17.54 and 18.60 s, and 5270af9 took 16.66 and 19.44 s.
Its third run gave no figure: it reached a limit of 85 s for the whole run, of which the others needed 63 to 84.7 s. The ranges overlap, so neither a gain nor a loss is shown.

## Commit c528b943 against 16e3dae3

Otherwise idle 32-core AMD EPYC virtual machines, PostgreSQL 18, data on tmpfs. The commands are those of [the performance page](../docs/performance.md), with `-binary` for each commit.
Between the two commits are the guard per transaction, the smaller fence, the adaptive pool, the physical scan, the tiles, freezing, and back-pressure that begins during a round. No gain was timed alone here.

### The fence's ratios

Both binaries alternated in one process, five rounds. pgbench had cores 0 to 9, pgx 10 to 21, and the router's benchmark the rest. The unfenced server took 315 to 568 µs for a transaction.

| State | Workload | pgbench: 16e3dae3 | c528b943 | pgx: 16e3dae3 | c528b943 |
|---|---|---|---|---|---|
| No move | Mixed | 1.11, 1.30, 1.03, 1.27, 1.14 | 1.13, 1.21, 1.06, 1.15, 0.96 | 1.28, 1.25, 1.26, 1.27, 1.23 | 1.17, 1.21, 1.05, 1.16, 1.22 |
| | Writes | 1.24, 1.21, 1.30, 1.22, 1.19 | 1.10, 1.11, 1.27, 1.04, 1.12 | 1.36, 1.26, 1.21, 1.26, 1.19 | 1.30, 1.36, 1.15, 1.19, 1.15 |
| Neighbour | Mixed | 1.21, 1.11, 1.27, 1.15, 1.27 | 1.11, 1.12, 1.18, 1.08, 1.13 | 1.35, 1.28, 1.36, 1.41, 1.16 | 1.38, 1.25, 1.35, 1.21, 1.19 |
| | Writes | 1.48, 1.55, 1.49, 1.57, 1.49 | 1.32, 1.47, 1.33, 1.38, 1.59 | 1.67, 1.65, 1.50, 1.46, 1.35 | 1.59, 1.68, 1.46, 1.44, 1.45 |
| Old copy | Mixed | 1.19, 1.14, 1.16, 1.19, 1.34 | 1.23, 1.08, 1.12, 1.11, 1.07 | 1.26, 1.22, 1.29, 1.22, 1.29 | 1.16, 1.23, 1.30, 1.20, 1.18 |
| | Writes | 1.56, 1.34, 1.45, 1.46, 1.39 | 1.41, 1.41, 1.31, 1.37, 1.36 | 1.64, 1.50, 1.34, 1.43, 1.48 | 1.54, 1.39, 1.26, 1.35, 1.53 |
| Moving | Mixed | 1.42, 1.34, 1.48, 1.34, 1.47 | 1.32, 1.21, 1.45, 1.22, 1.40 | 1.30, 1.24, 1.43, 1.54, 1.37 | 1.39, 1.30, 1.54, 1.50, 1.38 |
| | Writes | 1.98, 1.61, 1.67, 2.01, 2.03 | 1.88, 1.61, 1.90, 1.84, 1.71 | 1.71, 1.84, 1.84, 1.62, 1.71 | 1.77, 1.75, 1.85, 1.69, 1.81 |

14 of the 16 medians fell, by 0.01 to 0.14. Both of pgx's moving tenant rose, by 0.02 and 0.06. All ranges overlap but that of pgx's mixed load without a move.
Without traffic, the primary with 400 tables used 0.054 and 0.033 cores without a move, and 0.12 and 0.15 beside one.

### The router and the catch-up

Each commit ran its own `bench/router -runs 1`, alternately. Thousands of queries a second:

| Protocol | 16e3dae3 | Its PgBouncer | c528b943 | Its PgBouncer |
|---|---|---|---|---|
| Simple | 23.0, 21.4, 18.8 | 28.3, 28.3, 25.7 | 24.2, 22.7, 25.8 | 30.9, 27.4, 28.8 |
| Extended | 25.4, 19.8, 23.3 | 34.2, 27.0, 25.6 | 23.1, 21.3, 18.1 | 32.6, 29.8, 35.0 |
| Prepared | 27.5, 18.6, 23.3 | | 24.0, 24.5, 25.3 | |

The ranges overlap, so neither a gain nor a loss is shown. The extended protocol's ratio to PgBouncer is lower in all three pairs, though.

| Catch-up | Writes a second | Steal time, % |
|---|---|---|
| 16e3dae3 | 30,771, 25,337, 32,356 | 0.1, 7.4, 0.4 |
| c528b943 | 30,360, 26,764, 37,608 | 0.2, 3.4, 0.1 |
| `native-8` | 15,162, 15,851, 17,684 | 0.1, 0.3, 0.0 |

The catch-up is unchanged. All six runs of Cellshift and the peer's second were flagged as overloaded.

### Moves, and a regression into an empty cell

These are all runs, in their order; the last four of `empty` are from a second machine. Three rounds were planned. A contended host and the time limits of the runs cut them short.

| Scenario | Method | Move, s | Copying; verifying, s | CPU-seconds: source, target | Pause; longest write, ms | Steal, % |
|---|---|---|---|---|---|---|
| `basic` | 16e3dae3 | 28.9 | 23.6 | 164, 190 | 64; 106 | 2.0 |
| | c528b943 | 28.0 | 21.5 | 135, 169 | 28; 41 | 0.1 |
| | `hybrid-8` | 16.7 | | 61, 92 | 51 (write) | 0.0 |
| | 16e3dae3 | 31.3 | 27.2 | 157, 184 | 44; 70 | 6.7 |
| | c528b943 and `hybrid-8` | No figures: the limit of 220 s ended the peer's run, before the summary | | | | Contended |
| `empty` | 16e3dae3 | 29.5 | 9.9 | 117, 97 | 39; 1,824 | 0.4 |
| | c528b943 | **41.4** | 10.8 | 139, 101 | 22; **4,875** | 0.0 |
| | `hybrid-8` | 7.5 | | 29, 44 | 44 (write) | 0.1 |
| | 16e3dae3; the limit ended its check | 97.5 | 11.9 | 431, 329 | 443; 52,479 | 42 |
| | 16e3dae3 | 23.8 | 8.8; 12.0 | 97, 87 | 29; 70 | 0.1 |
| | c528b943 | **62.6** | 8.2; 52.1 | 202, 155 | 28; **9,192** | 0.0 |
| | `hybrid-8` | 7.4 | | 28, 43 | 38 (write) | 0.1 |
| | 16e3dae3 | 39.4 | 10.3; 25.9 | 166, 103 | 62; 232 | 15 |
| | c528b943 | **Unfinished** at the run's limit of 280 s, and not checked | | 722, 387 | **29,937** (write) | 0.1 |

No client got an error in a run with figures. In `basic`, the mover's peak memory rose from 130 to 195 MB.

**The move into an empty cell had become slower, and stalled writes.** In the run of 62.6 s, `verifying` began with a lag of 1.9 s, which was 8.6 s ten seconds later. The target then used 1.5 cores, and 74% of the machine was idle.
Back-pressure began after 8 s with a row delay of 2.8 ms, ended 12 s later, and began again after another 15 s with 15.8 ms. The tenant's median write rose to 5.8 and 9.0 s in those two periods,
which includes the clients' queue. Its reads and the neighbours' writes stayed below 35 ms where they were sampled.

The [cause](bugs/deferred-foreign-key-indexes.md) was a search for referrers without the deferred indexes. 16e3dae3 already took three times as long as the peer.

## The performance page before commit c528b943

This is that page as it stood, when it still had figures of several versions. "Present" and "now" refer to those versions.

Every figure is from PostgreSQL 18 on AMD EPYC virtual machines on shared hosts, without huge pages, and with the data on disk unless tmpfs is named.
A figure is the median of alternating runs, with the worst run in parentheses; a single run is labelled. In the benchmarks of moves, `fsync` is on, clients are open-loop,
and every operation and row is checked. [bench/](../bench/README.md) defines the scenarios, and [the journal](#the-published-figures) has each run and its commit.

**Only the figures [behind 200 routers on one machine](#behind-200-routers-on-one-machine) were measured after release b444a288.** All others are from earlier code.

The peers neither verify the copy nor fence the old cell. Both cut over with PgBouncer's `PAUSE`.

| Peer | Method |
|---|---|
| `native` | A logical replication subscription with row filters |
| `hybrid` | Parallel binary `COPY`, and then that subscription. It is the faster one. |

### What it costs a cell

```sh
go run ./bench/fence -scenario cpu -transactions 4000                          # pgbench
go run ./bench/fence -scenario drivers -traffics prepared -transactions 4000   # pgx
go run ./bench/fence -scenario orm -transactions 2000                          # ActiveRecord
```

The primary's CPU time per transaction through the router, divided by that of an unfenced server behind PgBouncer. The pgbench application has 8 tables, skewed keys, parent chains up to four deep
and one tenant per connection. That of pgx has 400 tables, and it and ActiveRecord's shop change tenant with each request. PostgreSQL 18, 8 clients, `fsync` off, the three at once on 10 to 12 cores each of an idle 32-core AMD EPYC.
Figures are the median (maximum) of three to seven runs, and bold if the median misses its aim.

| 10 reads per write | Aim | pgbench | pgx | ActiveRecord |
|---|---|---|---|---|
| No move on the cell | 1.08 | **1.10** (1.16) | **1.27** (1.39) | **1.13** (1.19) |
| A neighbour of a moving tenant | 1.15 | 1.13 (1.18) | **1.33** (1.36) | 1.13 (1.33) |
| A neighbour of an old copy, until its purge | 1.15 | **1.22** (1.31) | **1.34** (1.40) | **1.17** (1.27) |
| The moving tenant, with the mover's reads | 1.25 | **1.27** (1.37) | **1.34** (1.36) | 1.20 (1.27) |
| The moved tenant, during reverse replication | 1.25 | **1.27** (1.27) | **1.28** (1.34) | 1.23 (1.24) |

| Writes only | Aim | pgbench | pgx | ActiveRecord |
|---|---|---|---|---|
| No move on the cell | 1.2 | **1.30** (1.30) | **1.31** (1.32) | 1.08 (1.14) |
| A neighbour of a moving tenant | 1.45 | 1.32 (1.33) | **1.62** (1.65) | 1.45 (1.46) |
| A neighbour of an old copy, until its purge | 1.45 | **1.47** (1.51) | **1.57** (1.60) | 1.29 (1.32) |
| The moving tenant, with the mover's reads | 1.7 | **1.84** (1.97) | 1.67 (1.72) | 1.46 (1.72) |

These tables predate the fixes of release b444a288. With them, pgbench's moving tenant costs **3.2, and 3.4 with writes only**; [its other medians](cost-of-fixes.md#the-fence) rose by at most 0.2.
On one machine, those fixes make a 2 GB move 8% longer, and [double the pause](cost-of-fixes.md#cutovers-at-2000-writess) to about 60 ms.

Runs of one figure differ by up to 0.3, and the ratios depend on the host: on an overloaded one, pgbench's writes cost 1.8 for a neighbour and 2.1 to 2.3 for the moving tenant.
A write-heavy cell needs spare CPU from the start of a move until the purge. [Fence](../docs/internals/fence.md#cost) has the cost for bulk statements and for a session's memory.

#### Updates in place

What a round costs for each key whose counter has changed, when it [updates the row](../docs/internals/replication.md#updates-in-place), and when it deletes and copies it. The table has four B-trees.
One run of `go test ./internal/data/transfer -run - -bench Round -benchtime 40x` on four cores of an overloaded 32-core machine, PostgreSQL 18, without full-page writes:

| Rows, and keys in a round | WAL of the application's write | Target WAL: update, copy | Target CPU: update, copy | Source CPU: update, copy |
|---|---|---|---|---|
| 300 B, 2,000 | 465 B | 504 B, 820 B | 20 µs, 33 µs | 6.7 µs, 6.1 µs |
| 4 kB, 500 | 345 B | 336 B, 5.3 kB | 42 µs, 89 µs | 17 µs, 13 µs |
| 500 kB, 20 | 347 B | 293 B, 563 kB | 2.2 ms, 18 ms | 1.1 ms, 0.4 ms |

### Duration of a move

#### 2 GB on one machine

```sh
go run ./bench/move basic -long-writers 0 -native-schema
go run ./bench/move basic -long-writers 0 -unthrottled -streams 8 -warm-up 6s -window 4s -methods cellshift,hybrid-8,native-8
```

32 cores for both cells, all roles and the clients; 400 tables; 2,000 writes/s of the tenant and 3,000 of its neighbours. Of three runs, only the first had a steal time below 2%.
The table has that run, and the durations of the other two, in which the host took 5% to 44% of the CPU time.

| | Start to flip, s | On a contended host | Neighbours' write p99 against no move: source, target | Longest write and read, ms |
|---|---|---|---|---|
| **Cellshift, default settings** | 29 | 68, 72 | 1.7, 1.7 | 56, 29 |
| Cellshift, `--unthrottled`, 8 streams | 17.1 | 39, 21 | 1.7, 1.7 | 78, 60 |
| `hybrid`, 8 streams | 11.8 | 25, 13 | 1.9, 2.0 | 45, 42 |
| `native`, 8 workers | 20.1 | 30, 26 | 2.2, 2.3 | 56, 51 |

**`hybrid` is faster, and the throttle missed its aim of 1.2** for the neighbours, whose p99 was 4 ms before the move. That run had
[the earlier throttle](throttle.md), and a `max_wal_size` of 6 GB. On the contended host, a write took up to 2.6 s with default settings, 17 s unthrottled, and 7.5 s with `hybrid`.

With parent rules and the default 16 streams, an unthrottled move takes 18.5 s (18.8) in three runs on a quiet host. In one of them, two of the tenant's requests got an error.
The mover's peak memory is 132 MB.

#### Against plain COPY

```sh
go run ./bench/move basic -native-schema -dir /dev/shm -size 1GB -source-size 250MB -source-tenants 250 -target-size 50MB -target-tenants 50 -writes 200 -reads 200 \
    -source-writes 200 -target-writes 100 -long-writers 0 -unthrottled -streams 8 -warm-up 1s -window 1s -methods cellshift,copy-8,hybrid-8
```

400 tables with many foreign keys, 32 quiet cores, data on tmpfs, three alternating runs.

| | Cellshift | Its phase `copying` | Plain COPY | `hybrid` |
|---|---|---|---|---|
| Seconds | 13.05 (13.4) | 10.9 (10.9) | 8.96 (9.48) | 8.95 (9.14) |

The move takes 1.46 times as long as either, **which misses the aims of 1.2 and 1.15**. Verification, the [checks of references](details-of-tenancy.md#cost) and the vacuum share the copy's streams, and preflight and the gates add 2.1 to 2.7 s.

#### Off a busy cell, with the default throttle

`bench/remote` with [these commands](writeback.md#the-final-code), after [`cell prepare`](../docs/throttle.md#preparing-a-target) on both cells. Each row is one run on four machines of its own, and all ran at the same time:
cells with 8 cores and disks of 500 MiB/s and 16,000 operations a second, a target with 7.3 GiB of memory, and a source at 60% to 70% CPU. The rate is the tenant's size with indexes, over its copy and verification.
Each group of figures is the neighbours' p99 in ms: without the move, and during the copy, the audit and the purge. Bold figures miss the aim of 20% or 5 ms.

| Tenant | MB/s | Target's writes | Target's reads | Source's writes | Source's reads |
|---|---|---|---|---|---|
| 11.7 GB in 40 tables, with foreign keys and UUID keys | 52 | 18, **26**, **25**, 16 | 5.1, 9.4, 9.0, 6.0 | 17, 22, 19, **413** | 6.9, 8.8, 8.2, **235** |
| The same; 8% steal time on the target | 52 | 14, **26**, **48**, **34** | 4.1, **11**, **17**, **13** | 18, 23, 21, 22 | 7.2, 9.3, 9.2, 9.1 |
| The same | 52 | 27, **45**, 25, 20 | 8.7, **14**, 9.5, 8.3 | 21, 22, 18, **428** | 8.0, 9.0, 8.0, **230** |
| 11.5 GB in 120 tables, `-simple-schema` | 60 | 12, **21**, **21**, 13 | 4.8, 8.8, 7.3, 5.4 | 26, 25, 21, 19 | 10, 9.7, 8.2, 8.1 |
| The same | 40 | 15, **26**, **24**, 18 | 5.2, 9.9, 9.4, 7.0 | 31, **45**, 27, 25 | 11, 16, 10, 9.7 |
| The same | 57 | 30, 35, 26, 24 | 12, 13, 9.7, 8.8 | 32, 34, 25, 21 | 13, 13, 9.6, 8.7 |
| 2 GB among 1.5 GB of other rows; the source's `shared_buffers` is 1 GB | 44 | 17, **35**, **687**, 16 | 6.2, 11, **549**, 6.2 | 23, **72**, **676**, **2,251** | 8.5, **98**, **403**, **2,177** |
| The same | 46 | 19, **31**, **793**, 21 | 5.4, 9.8, **616**, 8.9 | 18, **44**, 20, **2,667** | 7.5, **100**, 7.9, **2,484** |
| As the first, without the flush function; copy only | 34 | 21, **52** | 6.6, 9.9 | 26, 27 | 9.9, 10 |
| 2 GB, and neither cell prepared; copy only | 7 | 33, 28 | 13, 9.0 | 27, 21 | 9.7, 8.6 |

**The copy meets its aim of 50 MB/s in five of six runs. It adds 5 to 17 ms to the write p99 of the target's neighbours, which meets that aim in one.** Four of the six copies had three checkpoints, and two had two.
Their purges were measured for their first 2 to 5 minutes only.

**The purge and the audit can stall a cell for seconds.** Where their reads evict dirty pages faster than the disk takes random writes, the throttle reacts only after several seconds.
A purge of a tenant with 23% of interleaved rows writes [4.3 times its size](purge-wal.md) in WAL, with its vacuum.

| Projection for 1.4 TB in 3 billion rows | Measured rate | Time |
|---|---|---|
| The random indexes of the tables in progress fit in `shared_buffers` | 52 MB/s | 7.5 hours |
| They exceed the target's memory, and tiles do not apply: 1.8 GB of indexes, 1.5 GB of memory, one run, at 90% of the table | 1,300 rows/s, 1.3 MB/s | **12 days by bytes, 26 by rows** |

#### Into indexes that exceed the target's memory

```sh
go run ./bench/move uncached -size 1GB -target-size 2GB -random-indexes 2 -methods cellshift,hybrid-16 -streams 16 -dir /dev/shm -target-dir /var/tmp \
    -heap-in-dir -target-iops 16000 -target-setting shared_buffers=160MB -target-setting effective_cache_size=160MB
```

[Tiles](../docs/internals/replication.md#tiles) read a fifth of the index pages that `hybrid` reads with one or two random indexes, and half with three. They gain no time on a disk whose random reads are nearly free.
A range of the tenant's rows by age lies on 1.1 to 10 times as many pages afterwards. The [journal](tiled-load.md) has the figures, and a projection.

#### Many small tenants

```sh
go run ./bench/move throughput -unthrottled -tenants 64 -size 640MB -source-size 300MB -target-size 150MB \
    -source-writes 200 -target-writes 100 -long-writers 0 -methods cellshift,hybrid-1 -dir /dev/shm
```

On 32 cores with the data on tmpfs, in three alternating runs, Cellshift moved 10,777, 10,679 and 10,571 tenants of 10 MB per hour, and `hybrid` 13,320, 14,581 and 13,356. **The aim was twice `hybrid`.**
Each tenant costs both cells 5.0 CPU-seconds against `hybrid`'s 1.4, so on 8 cores Cellshift has half of its rate. The cost follows the number of tables, here 400, and of foreign keys.

### Cutover

The *stall* is the longest latency of a tenant's request around one cutover, and its *control* the same in an equally long period without one.
The *pause* is the time for which the tenant's writes are held.

#### On separate machines

```sh
remote run -native-schema -long-writers 0 -writes 500 -reads 1000 -connections 32 -interval 2s -moves 34 -control 40s -peer
```

`bench/remote` on nine machines, 3 to 6 ms from client to cell, 40 tables. One run: the median and the maximum of 34 cutovers, in ms.

| | Write stall | Its control | Read stall | Its control | Pause |
|---|---|---|---|---|---|
| Cellshift | 64, 138 | 56, 86 | 25, 99 | 16, 25 | 41, 73 |
| `native` | 83, 142 | 37, 51 | 84, 135 | 15, 25 | |

The cause of the difference between the two write controls is unknown.

#### Near a cell's capacity

```sh
remote run -native-schema -tables 400 -rows 400000 -neighbours 200 -neighbour-rows 200000 -long-writers 0 \
    -writes 2000 -reads 2000 -neighbour-writes 130 -connections 64 -interval 8s -moves 34 -control 65s -peer
```

Each row has three installations of nine machines, side by side and 2 to 3 ms apart, with two routers and 8-core cells at 38 to 58% CPU without a move. Mean steal time during Cellshift's moves was at most 3% in the runs that finished.
Each ran 34 cutovers, and then the peer's. The figures are the median and the maximum in ms, from the request until the backlog has cleared. The machines' speeds differ.

| Writes/s, and the routers' pool | Write stall | Its controls | Peer | Its controls | Stalls above 1 s: Cellshift, peer | Each run's median: Cellshift; peer |
|---|---|---|---|---|---|---|
| 1,300, default | 175, **9,858** | 52, 141 | 342, 1,019 | 39, 82 | 9 of 102, 1 of 68 | 217, 184, 146; unfinished, 354, 326 |
| 2,000, default | 240, **10,928** | 59, 161 | 570, 1,384 | 86, 326 | 22 of 102, 9 of 102 | 246, 214, 281; 586, 590, 537 |
| 2,000, `--pool-size 28 --tenant-pool-size 24` | 131, **7,195** | 66, **3,915** | 301, 778 | 37, 184 | 15 of 102, 0 of 102 | 114, 119, 167; 264, 358, 303 |

| The same rows | Read stall: the runs' medians, and the maximum | Peer | Pause: medians | Request to flip: medians, s | First attempts that committed | Failed requests |
|---|---|---|---|---|---|---|
| 1,300, two runs | 78 to 110, 565 | 363 to 415, 1,108 | 65 to 83 | 1.6 to 2.0 | 68 of 68 | 2 |
| 2,000 | 113 to 127, 1,458 | 411 to 455, 722 | 94 to 120 | 2.3 to 2.6 | 102 of 102 | 27 |
| 2,000, smaller pool | 49 to 65, **4,113** | 240 to 306, 567 | 60 to 108 | 1.6 to 2.4 | 101 of 102 | 10 |

The median write stall is about half of the peer's or less, but **the longest writes are far above the peer's**. Of the 46 above 1 s, 43 coincided with autovacuum. Its pass over hundreds of small tables
invalidates the cached plans of every backend, once a minute, and can saturate the owner for seconds, also between cutovers. The peer's clients cache no plans. The controls precede the moves, whose rounds
make more tables due, so they understate a pass. Two runs with the smaller pool count as overloaded, for a control above 1 s.

At 2,000 writes/s, the busier cell's worst second from the request until 6 s after the backlog had a median of 1.5 times its control's CPU, and at most 2.2. One failed request was a timeout after 10 s,
and the others were `40001`; the peer had none. The eight runs that finished had correct histories. The ninth was stopped during the peer's part, whose clients were 33 s behind on machines with much steal time, so it printed no result of its check.

With hundreds of tables and prepared statements, give the routers together about seven connections for each core of a cell, as the third row does. Fewer backends have warmer caches.
[The journal](cutover-at-peak-load.md#what-the-maxima-were) has the profile.

#### With a distant mover, or a cold cache

`bench/remote` on nine machines with 4-core cells, in 40 tables. Times are the median and the maximum in ms.

| Condition | Flags | Result |
|---|---|---|
| 60 ms between the mover and all other machines | `-rows 100000 -writes 500 -reads 1000 -connections 32 -moves 20` | One run with default settings: all 20 first attempts committed, without an error. Pause 445, 1,167. Write stall 563, 1,336, against controls of 62 and 137. From request to flip 17 s, at most 24. |
| The target has 1.8 GB of memory and 3,000 disk operations a second; both cells have `shared_buffers` of 256 MB | `-rows 5000000 -writes 200 -reads 1000 -connections 16 -moves 1 -after-flip 40s` | Two runs: write stalls of 135 and 333, after 30 s of cache warming. **In the next 40 s, writes waited up to 4.3 and 4.4 s** for the WAL's flush, while the copy audit read the tenant. The controls had 54 and 72. These runs predate the [audit's pacing](../docs/throttle.md#budget). |

#### Behind 200 routers that fail

```sh
remote run -tables 400 -rows 1000000 -neighbours 200 -neighbour-rows 200000 \
    -writes 500 -reads 1500 -neighbour-writes 200 -connections 200 -moves 3 -outages
```

Each router has its own 1-core machine, and each cell 8 cores and `max_connections` 600. During the first move, 25 routers lose power and 25 are cut off.
One run of each, with default settings and up to 6% steal time. Both histories were right, and no cell had more than 504 connections.

| Cut off from | Tenant | First move | Longest write and read of each cutover, ms | Controls' longest write | The tenant's failed requests |
|---|---|---|---|---|---|
| The controllers | 0.5 GB, as above | 99 s | 843, 752; 259, 224; 241, 243 | 77, 101 ms | 62, all connection errors |
| Everything | 1 GB, with twice those rates, which **overloaded** the cells | 124 s | **17,629, 5,313** | 17 s, 10 s | 243, of which 16 with 40001 |

In the first run, every first attempt committed, 15 to 35 s after its move was ready. [The journal](separate-machines.md#200-routers-on-200-machines) has the details.

#### Behind 200 routers on one machine

```sh
go run ./bench/move standin -tables 400 -size 300MB -source-size 400MB -target-size 100MB -writes 1000 -reads 1000 -source-writes 1000 -target-writes 500 \
    -unthrottled -warm-up 5s -window 10s -setting max_wal_size=2GB -setting shared_buffers=1GB -setting wal_buffers=64MB -dir /dev/shm
```

[Three runs](many-routers-on-an-idle-machine.md) on 32 otherwise idle cores, with the data on tmpfs, and as root, which raises the scheduling weight of the clients and controllers.
One had 18% steal time. Release b444a288 is overloaded by this load without a move.

| Start to flip, s | Pause, ms | Longest write, ms | The same without a move | Failed requests |
|---|---|---|---|---|
| 21.3 (24.8) | 46 (52) | 446 (467), at the flip | 29 (58) | 0 |

The recovery times are from 16 cores of a machine that other work shared, at the same rates. [The journal](work-of-many-routers.md#recovery) has the command.

| Seconds until the clients are on schedule, in two runs with 100 tables | Routers | PgBouncers, unfenced |
|---|---|---|
| After 30 s of saturation | 0, 0 | 0, 0 |
| After a kill and restart of all 200 | 2.1, 3.0 | 0.5, 0.3 |
| After a restart of the source | 0.8, 1.5 | 0.4, 0.2 |

#### On loopback

`bench/move cutovers -methods cellshift,native-4` with 100 tables, 1,000 writes/s and 2,000 reads/s, on 12 cores of a shared machine. In one run of 15 cutovers,
the median write stall was 53 ms against the peer's 56, with controls of 15 and 9 ms, and the pause was 30 ms. So without a network there is no gain for writes.

#### In harder conditions

Single runs on a shared machine, on loopback.

| Condition | Command | Result |
|---|---|---|
| Four overlapping writers of 0.5 to 3 s | [`bench/move cutovers`](cutover-waits.md#what-a-harder-workload-showed), on 12 cores and tmpfs | 2.7 s from request to commit, at most 3.5 s. Short writes stall 40 ms, at most 119. |
| 32 cutovers requested at once | `bench/move simultaneous`, on 12 cores | Pause 24 ms, at most 179. A batch takes 7.2 s. |
| 4,000 tables | `bench/move wide` | Pause 56 to 78 ms. Write stall 133 ms, at most 159. |
| The controllers lose their quorum after the seal | `go test -v -tags=failpoints ./test/faults -run WithoutAQuorum` | The longest write takes 1.0 to 1.6 s. |

### Measured only on earlier releases

These predate the present fence, throttle and cutover. [The journal](#earlier-releases) has their commands. 32 cores, with huge pages; one run each.

| Question | Result |
|---|---|
| 50 GB at 2,000 writes/s, default throttle; the source and both logs on tmpfs | 1,099 s, with an 18 ms pause and 104 MB of mover memory. The p99 of the target's neighbours tripled. |
| 100 cutovers at 20,000 reads/s and 15,800 writes/s, near the machine's limit | Write stall 46 ms, at most 189. Read stall 30 ms, **at most 1,993**, during an autovacuum pass. |
| Lag at 40,000 writes/s, 15% of them the tenant's | p99 134 ms during the copy. Now a busy tenant's lag is up to 2 s until its cutover is due. |

No tenant above 50 GB has been moved. [The projection for 1.4 TB](#off-a-busy-cell-with-the-default-throttle) depends on the target's memory.

## Figures that were not repeated

### Into indexes that exceed the target's memory

```sh
go run ./bench/move uncached -size 1GB -source-size 1GB -target-size 2GB -setting max_wal_size=512MB -random-indexes 2 \
    -methods cellshift,hybrid-16 -streams 16 -dir /dev/shm -target-dir /var/tmp -heap-in-dir -target-iops 16000 \
    -target-setting shared_buffers=160MB -target-setting effective_cache_size=160MB
```

Each figure is one run of commit 97c129bc, and six runs shared one machine. The code that loads [tiles](../docs/internals/replication.md#tiles) has not changed since.
The indexes are on a disk with 16,000 operations a second. Cellshift's time includes its verification and 30 s of cache warming.

| Indexes of random keys | Start to flip, s | `hybrid` | Times as fast; the goal is 3 | Projected days for 3 billion rows | `hybrid` |
|---|---|---|---|---|---|
| 1 | 206 | 290 | **1.4** | 2.8 | 5.5 |
| 2 | 254 | 456; the check of its history timed out | **1.8** | 4.4 | 7.5 |
| 3 | 393 | Not run | | 6.4 | |

The projection uses the rate in the table's second half. Tiles gain no time on a disk whose random reads are nearly free. [The journal](tiled-load.md#time) has the page counts.

### Counts

These counts are from about commit c528b943. The triggers and the scan that they measure have not changed since.

| Count | Result | Goal | Command |
|---|---|---|---|
| [Memory](fence-session-memory.md) of a backend that has written 400 tables | **47 MB**, and **62 MB** during a move | 1.5 times the unfenced 26 MB | `go run ./bench/fence -scenario session` |
| [Reads](physical-scan.md#results) of each source page of a large table, until `ready` | 2.3; **3.3** if a large table references it; **6 to 15** with the random references of `bench/move basic` | 2.5 | `go test -v ./test/scan` |
