# Progress and plans

## Problem

Progress counted finished chunks, so a throttled copy showed 0 rows for a minute. The time left divided all remaining rows by the rate of the first
chunks, which are the tiny parent tables, and said 312 hours on a 40 s move. It also ignored verification. `move plan` assumed an unthrottled copy.

## Progress

The bytes of chunks in flight now count. The time left comes from one percentage, which weighs each table by its estimated rows and bytes, and gives
verification a fifth: at the minimum budget a copy writes 8 MB/s, and verification compared about 35 MB/s. The weights are fixed when the chunks are planned.

The table has the estimate divided by the true time left, sampled each second from 10% until 3.5 s before the end. Single runs of
`bench/remote` on loopback and tmpfs, on a host with a load above 50.

| Move | Seconds | Ratio | Within a factor of two |
|---|---|---|---|
| `--max-rate 1.5MB`, 40 tables | 42 | 0.83 to 1.48 | 31 of 31 |
| Unthrottled, 40 tables | 13 | 1.22 to 1.47 | 7 of 7 |
| Default throttle, 400 tables; the rate varied from 6 to 75 MB/s | 41 | 0.50 to 3.07 | 11 of 32 |
| Default throttle, from the mean of the last minute alone; the budget was at its minimum for the last 40 s | 98 | 0.17 to 0.91 | 11 of 75 |

After the last run the estimate got its present form, the geometric mean of that rate and the recent one. No estimate foresees a change of the budget.

[On separate machines](throttle.md#separate-machines), from samples 6 s apart between 10% and 90%:

| Move | Seconds | Ratio |
|---|---|---|
| Default throttle; the rate varied from 7 to 32 MB/s | 155 | 0.7 to 2.7; above 2 only in the first quarter |
| Throttled by transaction | 67 | 0.7 to 1.3 |
| The same, followed by 30 s of vacuum, which the estimate ignores | 95 | 0.1 to 1.0 |
| 50 MB/s | 52 | 1.2 to 1.7 |

## Plans

Estimate against result in the first three of those runs. The WAL factor of three per index byte was a guess that they confirmed, for this one schema.

| Rows | Space, MiB | WAL, MiB | Range of the duration, s | Result, s |
|---|---|---|---|---|
| 150,000 | 66 / 82 | 89 / 95 | Not applicable under a rate limit | 42 |
| 3,000,000 | About 1,330 / 1,437 | About 1,740 / 1,756 | 16 to 241 | 13, unthrottled |
| 1,500,000 | 698 / 759 | 953 / 890 | 8.5 to 129 | 41 |

The results include the clients' writes during the move. The range is wide because the budget depends on how much latency the cells have to spare,
which only the move itself measures. Too little capacity is a warning and no refusal, since both the need and the free space are estimates.

## With the steady throttle

The rate is still not constant: it dips at each checkpoint of the target, and while autovacuum works there. Recorded row counts of seven [moves on separate machines](steady-throttle.md) were replayed
with other estimators. The figures are the percentage of seconds, from a tenth of the way on, with an estimate within a factor of two.

| Estimator | Three large moves, as far as they ran | Two unprepared targets | 13% to 22% steal time | 400 tables |
|---|---|---|---|---|
| Geometric mean of the last 30 s or more and the recent rate | 78, 100, 100 | 89, 89 | 51 | 100 |
| The mean of the later half, and at least 1 minute | 89, 100, 100 | 94, 92 | 62 | 100 |
| **At least 2 minutes** | 89, 100, 100 | 95, 96 | 68 | 100 |

The estimate now also adds the target's small tables that have yet to be vacuumed, at the mean time of those so far.
