# The baseline

The tag `baseline` is commit ae183c7877c0, the first that moves a tenant under load, resumes and aborts.
Its benchmark prints the move's duration and the longest stall:

```sh
go run ./bench/move basic -unthrottled -warm-up 5s -window 5s
go run ./bench/move small -warm-up 3s -window 3s -source-size 300MB -target-size 200MB
```

## Against commit 2a46596

Three alternating runs on an idle 32-core AMD EPYC virtual machine, PostgreSQL 18 with huge pages, loopback. The host was
busy during the baseline's first two runs: their CPUs waited 50 and 29 s for it, and the other runs' 4 to 12 s.

| 2 GB in 400 tables | Baseline | 2a46596 |
|---|---|---|
| Start to verified flip, s | 18.3, 10.7, 8.6 | 9.5, 9.4, 8.4 |
| Pause, ms | 56, 40, 43 | 30, 39, 37 |
| Longest write stall, ms | 198, 182, 119 | 94, 93, 75 |
| The same at the flip | 101, 72, 67 | 64, 55, 52 |
| Longest read stall, ms | 161, 220, 186 | 52, 36, 33 |
| Mover's peak RSS, MB | 83, 86, 87 | 130, 131, 135 |
| Retained WAL, MB | 355, 236, 198 | 130, 129, 130 |

| 10 MB | Baseline | 2a46596 |
|---|---|---|
| Start to verified flip, s | 1.59, 1.74, 1.24 | 1.43, 1.43, 1.34 |
| Longest write stall, ms | 38, 52, 50 | 38, 35, 32 |

The stalls have halved. **The move is not measurably faster**: the baseline already copied at the limit of the target's index inserts.
With the default throttle, one earlier run of the baseline took 30.5 s, with a write stall of 80 ms and neighbours' p99 ratios of 1.15 and 1.27.
