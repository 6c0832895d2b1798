# The throttle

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
