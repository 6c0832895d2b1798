# The throttle follows the routers' latency

This design was replaced by [a steady rate](steady-throttle.md).

## Problem

[The commit probe](throttle-probe.md) held a move off a source at 70% CPU to 7 MB/s while that source's neighbours were no slower, and
let the target's neighbours' p99 triple in the 50 GB move. It compared a p90 of 70 samples with one from a pause of 0.4 s, so on a busy cell it
followed noise, and it touched no table, so it saw no disk. It also charged a copy to both cells alike, although the source only scans.

## The signal

| Option | Result |
|---|---|
| Routers send a p99 | Rejected on paper: the quantiles of 200 routers with a few samples each cannot be merged. |
| Routers `NOTIFY` on the cell | Rejected on paper: hundreds of commits a second on the crowded cell, which any client could forge. |
| Each router's histogram in etcd | Rejected on paper: 400 writes a second with 200 routers, in front of the cutover's commit. |
| Each controller stores its routers' cumulative sum | Chosen. At most 4 writes a second per controller, and only during bulk work. A lost, repeated or older version changes no count. |

A request costs the router two clock reads and one atomic addition: 95 ns, or 111 ns with 8 threads on one counter (`BenchmarkRecord`, on a loaded machine).

The routers keep the baseline, so a move starts without a pause, and a second or restarted mover does not take the first one's load for the cell's own.
It includes the moving tenant's requests from before the move, because a histogram per tenant would cost too much.

## The control law

"The p99 is within x%" equals "at most 1% of the requests exceed a threshold". That share is linear, so windows of any size can be averaged, and
an integrator of it controls the p99 of the whole move. The budget is multiplied by `exp(gain × headroom)`.

The options were compared in `simulation_test.go`: a queue with 1 s of report delay, against the best constant number of streams. Figures are medians
over 15 or 31 seeds at 1,000 requests/s, and were taken before the simulated client got its own round trip. The committed test uses fewer seeds and requests.

| Scenario | First version | Change | After it |
|---|---|---|---|
| Half of the reports lost | p99 ratio 1.28 | An empty window holds the budget, and no longer raises it | 1.17 |
| The cell's own load steps from 50% to 85% | 4.0 of 15.1 streams | A calibration also records the median window's p99. The p75 alone rose too little. | 11.1 |
| Three movers | 1.24 | Calibrate at 1/32 of a stream. Time at the minimum budget had counted as the baseline. | 1.19 |

The three changes were made together, but each scenario exercises mainly one. The gains trade two kinds of noise against each other:

| Lowest factor per window; gain at the start (for decreases); at the end | Crowded, on a contended host: p99 ratio | Roomy, on that host, 40 s: streams | Roomy, with stalls: streams |
|---|---|---|---|
| 0.65; 0.3 (0.08); 0.04 | 1.75 | 12.7 | 14.8 |
| 0.2; 0.3 (0.08); 0.04 | 1.43 | 12.0 | 10.5 |
| 0.5; 0.2; 0.02 | 1.35 | 9.2 | 11.6 |
| 0.2; 0.15; 0.02 | 1.26 | 6.3 | 7.8 |

A limit on the decrease makes the integrator ignore rare, very bad windows, whoever caused them. The code has a compromise: 0.4; 0.25 (0.1); 0.03.
Two weaknesses remain. On a crowded and contended host no setting held 1.2. And if the 30 s of the baseline happen to lack the host's stalls,
the move crawls until calibrations have seen some: the worst of 31 seeds got 0.3 to 1.2 of 16 streams.

## Loopback

`bench/remote` with the source on 3 cores at 70% to 78%, the target on 4, data on tmpfs, and 1,577 MB to copy. Other work kept the host's load above 50, and
the neighbours' p99 before the move was 10 ms in one run and 27 ms in the next. These two runs found defects, and are no measurement of the goal.

| Move, s | Write p99 ratios | Found |
|---|---|---|
| 62 | 1.61, 1.28 | One noisy second cut a budget from 3.3 to 0.5, and three calibrations took 12 s. Decreases got a lower gain, and a calibration now waits until the lower budget has failed to help for 2 s. |
| 98 | 1.82, 1.13 | The status blamed the source for the target's budget: a burst of charges looked like saturation. And a quarter of a verification stream moved the target's commit p99 from about 3.3 to 4.5 ms, beyond a slack of 0.1 ms, for 40 s, while its clients saw 1.13. The slack is now 0.4 ms. |

## Separate machines

Nine virtual machines about 3 ms apart: two cells and a mover with 8 cores, two routers with 4, three controllers and the clients. Steal time was up to 15% on the
cells and routers. The tenant has 6 million rows, 2,365 MB of `COPY` data. The target has `shared_buffers` 8 GB and `max_wal_size` 6 GB, with data and WAL on one disk.
`pgbench` adds 250 to 270 queries a second of `generate_series(1, 40000)` on the source, because the routers would saturate first. That puts it at 63% to 75% CPU.

```sh
dataset="-native-schema -rows 6000000 -neighbours 50 -neighbour-rows 1000000"
remote seed $dataset > tenancy.yaml && remote copy $dataset -streams 8    # then tenancy apply and cell add
remote run $dataset -moves 1 -interval 45s -long-writers 0 -connections 96 -writes 300 -reads 600 \
  -neighbour-writes 600 -neighbour-reads 1800 -source-load 2.5
```

Plain `COPY` between the idle cells took 22.2 and 22.0 s, so the goal is 44 s. Each row is one run, and has the clients' p99 during the move divided by that of the 30 s before it.
The commit probe was not run here.

| Design | Move, s | Source: writes, reads | Target: writes, reads | Differences |
|---|---|---|---|---|
| A commit counts as one request (chosen) | 155 | 1.00, 2.49 | 0.91, 0.93 | 64 connections |
| A commit counts with its whole transaction (417f741) | 67 | 1.39, 1.69 | 27.8, 0.99 | |
| The same | 95 | 1.17, 2.90 | 2.29, 1.13 | Target with `shared_buffers` 2 GB and `backend_flush_after` 256 kB; 30 s of it were the vacuum |
| No adaptation, 50 MB/s | 52 | 1.07, 1.26 | 7.24, 1.21 | No `pgbench`: the source was at about 55% during the move |

**The goal is missed.** On this target it may be out of any throttle's reach: the fixed rate that nearly meets the time multiplies the writes' p99 by seven.

- **The whole transaction is the truer measure, and lost.** In the first run the routers saw the target's commit p99 rise from 8.7 to 12 ms or more, while the clients'
  transactions, at 50 ms, did not change, so the move was slower than they needed. Measured by transaction, the copy ran at 40 to 60 MB/s. Then a checkpoint
  began, and commits took 200 to 500 ms for more than 10 s, also with the copy stopped. Feedback comes too late for that. The stricter measure kept the rate
  low, and is the only one with which the writes stayed within 20%.
- **That checkpoint corrupted a calibration**, which raised the threshold from 38 to 541 ms. A calibration that finds twice the expected latency now counts only
  the second time in a row. Limiting each rise to 1.3 instead cut the simulated drift scenario from 8.9 to 2.4 streams. This rule has run only in the simulation.
- **The source's reads missed in every run**, and the cause was not established. The routers saw their p99 rise by 1.2 to 1.6, and calibrations attributed
  that to the cell. The clients are open-loop, so a short saturation also queues requests in front of the router, where it cannot count them.
- `backend_flush_after` was not separated from the smaller `shared_buffers`, so the mover does not set it.

Not tried: lowering the budget before the WAL reaches a checkpoint, and correcting the routers' histograms for the requests that a stall keeps clients from sending.
