# What the fixes cost

Release 54ffe4b against aee5e053, in three alternating runs each on an otherwise idle 32-core AMD EPYC virtual machine, with PostgreSQL 18.

```sh
go run ./bench/move basic -long-writers 0 -unthrottled -streams 8 -warm-up 6s -window 4s -methods cellshift
```

| | 54ffe4b | aee5e053 |
|---|---|---|
| Start to flip, s | 26.2, 25.5, 24.8 | 26.5, 28.0, 33.4 |
| Pause, ms | 49, 34, 27 | 36, 52, 55 |
| Longest write, ms | 93, 76, 47 | 86, 102, 111 |
| Source's CPU, s | 168, 156, 143 | 175, 181, 219 |
| The tenant's failed requests | 0, 0, 0 | 0, 0, 1 |
| Steal time, % | 2.8, 2.2, 0.1 | 0.3, 0.2, 4.0 |

The median move takes 10% longer. The failed request was not examined. The release itself took 25 s here, against the published 17 s for this command; that difference was not examined either.

## The fence

54ffe4b against 6386d965, in three alternating runs each on such a machine. The figures are the primary's CPU time per transaction, divided by an unfenced server's.

```sh
go run ./bench/fence -scenario cpu -transactions 4000 -rounds 1
```

| | 10 reads per write: 54ffe4b | 6386d965 | Writes only: 54ffe4b | 6386d965 |
|---|---|---|---|---|
| No move | 1.09, 1.09, 1.13 | 1.07, 1.12, 1.14 | 1.19, 1.09, 1.19 | 1.27, 1.27, 1.25 |
| A neighbour of a moving tenant | 1.22, 1.15, 1.13 | 1.33, 1.19, 1.13 | 1.34, 1.42, 1.45 | 1.52, 1.49, 1.45 |
| A neighbour of an old copy | 1.09, 1.10, 1.11 | 1.17, 1.26, 1.10 | 1.36, 1.37, 1.45 | 1.40, 1.50, 1.34 |
| The moving tenant, with the mover's reads | 1.28, 1.21, 1.22 | **2.94, 2.59, 3.01** | 1.75, 1.65, 1.79 | **3.68, 3.43, 3.46** |
| The moved tenant, during reverse replication | 1.47, 1.35, 1.41 | 1.25, 1.35, 1.51 | 1.70, 1.69, 1.68 | 1.73, 1.72, 1.77 |

The moving tenant's figure has doubled. Both workloads gained about 2.8 CPU-seconds in a run, and reverse replication, which has the same triggers, gained nothing.
That suggests a scan of the mover and not the fence. It is a guess; no profile was taken.
