# The interval between rounds

## Problem

Rounds ran every 40 ms during a move, and every 250 ms in reverse. Each costs the source a snapshot, a marker and a statement for every changed
table, and reads a hot row again. Only a cutover needs a short backlog, and a move waits at `ready`, or replicates in reverse, for hours.

## Options

| Option | Verdict |
|---|---|
| A fixed 2 s | Rejected on paper. A quiet tenant's lag would be eight times as long, for a saving of three empty rounds per second. |
| A multiple of the last round's duration | Rejected on paper. A slow or distant target would lengthen the lag without sparing the source. |
| 250 ms to 2 s, by the tenant's rate of changes | Chosen. Above 2 s the reader would spool the changes, which costs the source a write for each. |

A request for a cutover or a revert changes the job's description, which ends the wait. During the copy the verifier no longer starts rounds, but uses the next one.

## Measurement

`bench/fence -states idle,moving,reverse -transactions 16000` on an 8-core virtual machine, data on tmpfs, with the same commit built for 40 ms.
The primary's CPU time per transaction over that of an unfenced server, three alternating runs:

| | 40 ms | Up to 2 s | No move (both builds) |
|---|---|---|---|
| Moving, 10 reads per write | 1.85, 1.77, 2.01 | 1.73, 1.74, 2.26 | 1.12 to 1.43 |
| Moving, writes | 2.51, 2.33, 2.37 | 1.91, 2.05, 2.41 | 1.23 to 1.67 |
| Reverse, 10 reads per write | 1.79, 1.65, 1.79 | 1.66, 1.31, 1.78 | |
| Reverse, writes | 2.91, 2.62, 2.62 | 2.32, 2.14, 2.61 | |

The medians fall by 0.1 for the mixed load and 0.3 for writes, and single runs overlap. Reverse rounds were 250 ms apart before, so their real gain is smaller.
The goals of 1.25 and 1.40 were not reached at that commit.

A profile of reverse replication under 108,000 write transactions shows what pacing can still gain. CPU-seconds on the primary:

| Unfenced backends | The application's backends | The mover's sessions | The walsender |
|---|---|---|---|
| 51.7 | 107.2 | 5.0 | 4.5 |

Rounds are 0.10 of the ratio and decoding 0.09, three quarters of that in the kernel. The rest is in the triggers and the guard; see fence-cpu.md.
