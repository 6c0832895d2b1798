# The commit probe as the throttle's only signal

[The routers' latency](throttle.md) has replaced this design. Commit 2a87028 is the last that has it.

## Problem

Neighbours' p99 must stay within 20% during a move, with default settings. The mover cannot see their latency, so it
times its own small commits on each cell, and compares them with pauses in which it does no bulk work.

All trials are `bench/move basic` on PostgreSQL 18 and 32 cores, where clients, both cells and the mover share the machine.
The ratios are the source's and the target's neighbours' write p99 against the 10 s before the move.

## Trials

Single runs, while other work used up to eight cores.

| Design | Move, s | p99 ratios |
|---|---|---|
| Unthrottled, 16 streams | 8.2, 9.1 | 3.3 to 4.7 |
| Unthrottled, 12 streams | 13.6 | 5.2, 6.0 |
| Unthrottled, 8 streams | 10.0 | 1.20, 1.34 |
| An adaptive byte rate, with a stream for every 12 MiB/s | 55, 15.9 | 3.15; 2.09, 1.86 |
| An adaptive budget of streams, each worth 32 MiB/s | 26.2, 21.6 | 2.04, 1.88; 1.23, 1.18 |

The run with 12 streams shows how little a single run means here.

`timeline.csv` explained the byte rate's failure. Copying at 100 MB/s hardly moved the neighbours' p99. It doubled in the
seconds in which a large table was verified: a comparison writes no bytes, so it ran on all the ten streams that the rate
allowed, on both cells, where the paced copy kept about three busy. Concurrency is what hurts, so it is now the controlled variable.
The byte rate remains for budgets below one stream, and for more jobs than streams.

The first baseline was also taken during the preflight, which is bulk work itself: 2.0 ms, against 1.4 ms in a real pause.
The first pause now replaces it.

A strict limit per cell was rejected on paper. A chunk under an operator's low rate holds its stream for a minute, and would
block other moves. Every job therefore gets one stream.

## The stream budget was at first slower, and crashed

Three alternating runs on an idle machine did not confirm the gain:

| Design | Move, s | Source's p99 ratio | Target's |
|---|---|---|---|
| Byte rate (466607f) | 44, 37, 33 | 1.07, 1.50, 1.49 | 1.35, 1.41, 1.45 |
| Stream budget (2a46596) | crashed, 96, 65 | 1.32, 2.31 | 1.43, 2.11 |

With the true baseline, about three windows in ten exceed the threshold at any budget. A quarter down against a tenth up then drives the budget to its floor,
for no benefit. The budget now falls only after two slow windows in a row.

| Three alternating runs, on a host with much other load | Move, s | Source's p99 ratio | Target's | Longest write stall, ms |
|---|---|---|---|---|
| Byte rate (466607f) | 41, 53, 21 | 1.22, 1.59, 5.01 | 1.44, 1.00, 2.18 | 92, 889, 341 |
| Stream budget, two slow windows (420be58) | 19, 51, 19 | 0.88, 1.18, 0.87 | 0.93, 1.15, 1.41 | 62, 100, 81 |

The second row also has the fence's plan changes, and the ranges overlap. Small moves became slower: `throughput` gave 12,674 tenants per hour with the byte rate and 5,785 with the
budget (single runs, of 200 and 100 tenants), probably because eight jobs now get one stream each.

The crash needed that low budget. `rate.Limiter.WaitN` fails early when it predicts the deadline, `Acquire` then returned the context's
cause, which was still nil, and releasing the stream that it had not taken panicked. The other mover finished the move.

## Wrong guesses

- **Disk writeback.** A separate process that timed `fdatasync` and `sleep` saw the same 10 to 60 ms stalls in both, at the same
  moments. They are stalls of the whole virtual machine, and no throttle prevents them. One of them doubles the p99 of a 20 s move.
- **Sequence preparation.** In `cutovers`, neighbours stalled for 90 ms about once per cutover. All of them waited for `WALWrite`:
  the benchmark had preallocated too few WAL segments, and the server was filling a new one with zeros.

## The probe did not see stalls

In `ratio` on 8 cores, the target's neighbours had a p99 of 120 to 230 ms for 17 s while the budget rose from 4 to 14. They waited for
`WALWrite`, behind a session in `WalInitWrite`. The probe was closed-loop, so a stall of 150 ms was one sample, which its 90th percentile ignored.

| Defect | Change |
|---|---|
| A stall counted once | The probes that were due during it count too |
| A stall in a pause, or other jobs' starts, raised the baseline: 12 to 27 ms, while windows with bulk work had 4 | The lower median of five pauses, capped by any median of seven recent windows |
| One mover's pause measured the other's streams | Pauses follow the wall clock |
| Preflight was not throttled, and a comparison always got a whole stream | Both are streams, and are charged for their time |
| Eight jobs got eight streams at any budget | Streams younger than 200 ms share the budget strictly |
| The budget fell from its value, not from its use | It falls from the streams in use, by up to half |

These were measured together, and with [the cheaper moves](move-cost.md), where the recipes are. Three alternating runs on 8 cores with huge pages, against c058444:

| Recipe | | Move | Source's p99 ratio | Target's |
|---|---|---|---|---|
| Throttled | Before | 33, 29, 47 s | 2.40, 2.36, 2.44 | 2.44, 2.28, 2.38 |
| | After | 84, 46, 34 s | 1.45, 1.19, 1.29 | 1.48, 1.29, 1.27 |
| Standbys | Before | 30, 38, 26 s | 9.4, 6.3, 6.5 | 12.1, 7.2, 15.3 |
| | After | 96, 100, 96 s | 3.9, 2.9, 2.9 | 3.7, 2.9, 3.2 |
| Many | Before | 3,081, 3,060, 3,569 per hour | 6.5, 5.3, 5.7 | 6.5, 5.2, 5.8 |
| | After | 4,033, 4,377, 3,141 per hour | 3.6, 3.3, 2.6 | 3.7, 2.9, 2.8 |

The goal of 1.2 is still missed, and large moves on a busy machine are slower. With standbys the budget is mostly at its floor, and the
clients alone use more than half of the cores. With many moves the worst seconds are those of unthrottled steps: catalog reads, surveys of sequences and cutovers.

What failed, in single runs unless two values are given:

- **Any rate, against new WAL segments.** At the floor, the target stalled for 60 to 120 ms about once a second, and the ratios were 4.3 and 4.6. With `wal_init_zero = off` those stalls
  vanished, and the ratios were 2.0 and 1.8. The recipe's `wal_keep_size` exceeds the preallocated WAL, so its servers do not recycle at first.
- **`backend_flush_after = 512kB`**, against writeback bursts: ratios of 10.1 and 9.6, with the same stalls.
- **A tenth more per window, with many jobs.** Their starts kept the budget at its floor: 2,569 and 1,817 tenants per hour, against 3,599 and 2,677 before. The step now grows with the number of jobs.
