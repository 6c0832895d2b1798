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
