# The published figures

## Problem

The earlier docs/performance.md favoured Cellshift. It omitted `hybrid`, gave Cellshift 16 streams against the peers' 8, and led with an unthrottled move with huge pages.
It had no CPU cost, and timed a catch-up whose log Cellshift had already read. The page now has one figure per question, and this entry has the runs.
No two timed runs overlapped; the last minute of the guard's comparison ran during another machine's build. All machines are AMD EPYC virtual machines without huge pages, with PostgreSQL 18.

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
