# What the fixes cost

Each table has three alternating runs of release 54ffe4b and a later commit, on an otherwise idle 32-core AMD EPYC virtual machine with PostgreSQL 18.

## A move

```sh
go run ./bench/move basic -long-writers 0 -unthrottled -streams 8 -warm-up 6s -window 4s -methods cellshift
```

| | 54ffe4b | 47c52f2e |
|---|---|---|
| Start to flip, s | 30.5, 23.4, 25.1 | 24.8, 27.0, 27.4 |
| Preflight, s | 3.4, 2.4, 2.3 | 4.2, 4.4, 4.4 |
| Pause, ms | 21, 28, 39 | 71, 64, 57 |
| Longest write, ms | 117, 56, 75 | 138, 111, 107 |
| Source's CPU, s | 182, 132, 147 | 161, 179, 174 |
| The tenant's failed requests, all 40001 | 0, 1, 0 | 1, 0, 0 |
| Steal time, % | 7.2, 0.2, 1.0 | 0.1, 3.0, 0.4 |

The median move takes 8% longer, which is within the release's range. The pause has doubled. An earlier series with aee5e053 gave 28.0 against 25.5 s, and pauses of 52 against 34 ms.
The release itself took 25 s here, against the published 17 s for this command; that difference was not examined.

## Cutovers at 2,000 writes/s

```sh
go run ./bench/move cutovers -cutovers 10 -reads 2000 -source-writes 2000 -target-writes 1000 -unthrottled -warm-up 6s -window 30s
```

The tenant has 400 tables and four long writers. The controls have the same load without a move. Every history was correct.

| ms | 54ffe4b | 7b386e44 |
|---|---|---|
| Pause, median of 10 | 31, 30, 28 | 58, 56, 77 |
| Longest write at a cutover, median of 10 | 57, 56, 59 | 91, 88, 268 |
| The same, maximum | 85, 104, 82 | 156, 191, **1,492** |
| Longest write of the whole run | 85, 104, 82 | 268, 191, **2,573** |
| Longest write of the two controls | 27, 55, 28 | 24, 26, 49 |
| The tenant's failed requests, all 40001 | 1, 1, 0 | 5, 0, 2 |
| Steal time during the moves, % | 0.3, 0.2, 0.0 | 0.3, 0.2, **12.4** |

No neighbour got an error. The third run of 7b386e44 lost 12% of its CPU to the host, so its latencies say little.
This does not repeat the [stalls of 10.9 s](cutover-at-peak-load.md): those had cells of 8 cores on separate machines, and here the release has no such stall either.

## The fence

The figures are the primary's CPU time per transaction, divided by an unfenced server's. The third pair of runs was on a contended host.

```sh
go run ./bench/fence -scenario cpu -transactions 4000 -rounds 1
```

| | 10 reads per write: 54ffe4b | 88792597 | Writes only: 54ffe4b | 88792597 |
|---|---|---|---|---|
| No move | 1.15, 1.13, 0.73 | 1.13, 1.16, 1.20 | 1.14, 1.19, 1.19 | 1.34, 1.34, 1.44 |
| A neighbour of a moving tenant | 1.14, 1.15, 1.20 | 1.23, 1.14, 1.22 | 1.47, 1.46, 1.51 | 1.56, 1.57, 1.73 |
| A neighbour of an old copy | 1.07, 1.17, 1.13 | 1.17, 1.16, 1.11 | 1.43, 1.38, 1.56 | 1.59, 1.51, 1.68 |
| The moving tenant, with the mover's reads | 1.34, 1.23, 1.28 | **3.22, 3.30, 3.00** | 1.71, 1.74, 1.44 | **3.69, 3.36, 3.37** |
| The moved tenant, during reverse replication | 1.28, 1.33, 1.37 | 1.48, 1.33, 1.42 | 1.69, 1.74, 1.60 | 1.89, 1.88, 1.85 |

The moving tenant's figure has doubled, as it had at 6386d965 (2.9 and 3.5). Both workloads gained about 2.8 CPU-seconds in a run, and reverse replication, which has the same triggers, gained little.
That suggests a scan of the mover and not the fence. It is a guess; no profile was taken.
