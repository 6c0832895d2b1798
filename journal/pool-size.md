# The size of a pool

**Problem.** A pool opened a backend for each recently active client, and more whenever requests waited. The [stand-in](stand-in.md) ran out of memory with 885 backends, and
[a pool of 28 in place of 64](cutover-at-peak-load.md) was the largest gain at a cutover. A slow cell made requests wait, so it got cold backends, which made it slower.

## Options

A router cannot see why a statement takes long. Another backend helps with a lock wait, an open transaction or a slow link, and harms a cell that lacks CPU time.

| Option | Result |
|---|---|
| A smaller fixed size | Deadlocks or starves with long transactions, and is a setting. |
| Little's law with the shortest recent transaction time, as in BBR | Rejected on paper. A change to slower queries looks like saturation until the minimum expires. |
| Grow while the throughput rises | Rejected on paper. One of 200 routers doubles its part of a saturated cell by doubling its backends. |
| The coordinator decides from `pg_stat_activity` | Rejected on paper. Its sample is 1 to 6 s old, and PostgreSQL does not show its cores. |
| A backend for each client | The earlier design. It remains as `--min-pool-size` equal to `--pool-size`. |
| **Grow for blocked backends; grow for a lasting queue only if an empty round trip is fast** | Chosen. A `Sync` is constant work, so its excess over the shortest one is the wait for a CPU. |

The thresholds grow with the number of routers and are partly random, because all routers see the same stall. A pool closes what was needed for less than 5% of 5 to 10 s.
All routers together open 16 backends without a queue, so a small installation behaves as before. A client whose hand-over is lossy or expensive keeps its backend: a reader of `currval`,
a client that needs a new process, and any on a cell whose code can run `PREPARE`, since the list of prepared statements is then read each time.

## What failed

**Fewer backends were not warmer.** The first version handed over the least recently used backend. These are counts of 12,000 requests from about 55 clients of two routers, on 20 tables, one run each:

| Version | Backends | Hand-overs | `Parse` of clients' statements | Plans |
|---|---|---|---|---|
| A backend for each client | 54 | 92 | 2,120 | 14,780 |
| Least recently used; the schema version is read after an avoidable `Parse` | 29 | 11,441 | 3,528 | 16,383 |
| **The warmest; the version is read after any `Parse`** | 16 | 10,055 | 2,358 | 11,016 |

A backend's statement could not serve a client that had prepared the same text later, since a migration might lie between. A hand-over now reads the schema version, which shows that none does.
The last two changes were not separated. A client's own `Parse` still replaces the backend's statement, and its next five executions are planned again.

**The first thresholds were too low for 200 routers.** On separate machines with a budget of 310 connections, the first version held 257 backends instead of 310, and the source used 5.2 cores instead of 5.8.
But it opened two backends a second without a move, and up to 30 when the copy saturated the source for a moment. That used up the budget, and routers with a long transaction then waited for up to 7.3 s, against 3.0 s before.
The queue's threshold was 50 ms for any number of routers, and a transaction of 50 ms had a claim to the spare connections. They are now 550 ms at 200 routers, and 500 ms. That run was not repeated with these values.

**The login's first query was a poor baseline** for the round trip: it takes 2 to 3 ms on an idle server.

## Result

Commit e74ced59 on an otherwise idle 32-core AMD EPYC virtual machine, with PostgreSQL 18 on tmpfs. *Per client* is the same binary with `--min-pool-size 64`, so the table shows the gain of the sizing alone.
Three alternating runs; the three scenarios ran at the same time, on 16, 8 and 8 cores. The second run per client lost 2% to 4% of its CPU to the host. Every command also had
`-warm-up 3s -setting shared_buffers=1GB -setting max_wal_size=1GB -setting wal_buffers=64MB`.

```sh
go run ./bench/move pools -routers 200 -tables 100 -setting max_connections=600 -writes 1000 -reads 2000 -source-writes 2000 -target-writes 500 -window 7s
go run ./bench/move bursts -tables 200 -writes 1000 -reads 4000 -source-writes 2000 -source-tenants 2000 -window 7s
go run ./bench/move cutovers -routers 2 -tables 100 -size 50MB -source-size 50MB -target-size 30MB -writes 1000 -reads 3000 -source-writes 1000 -target-writes 500 \
    -source-tenants 2000 -cutovers 8 -long-writers 0 -unthrottled -window 3s
```

| Scenario | Figure | Per client | Adaptive |
|---|---|---|---|
| 200 routers | Backends of both cells | 905, 865, 902 | 409, 407, 407 |
| | Their private memory and page tables, GB | 10.7, 10.4, 10.6 | 6.4, 6.4, 6.4 |
| | The source's CPU time, s | 77.8, 82.7, 68.4 | 68.6, 64.2, 67.4 |
| | Write p99, ms | 14.8, 36.8, 11.9 | 10.8, 10.4, 9.9 |
| 2 routers, bursts | The source's backends | 73, 71, 71 | 33, 33, 37 |
| | Their memory, GB | 2.1, 2.0, 2.0 | 1.3, 1.3, 1.4 |
| | The source's CPU time, s | 44.4, 52.6, 43.2 | 48.8, 44.5, 52.0 |
| | The neighbours' write p99, ms | 84, 129, 21 | 22, 22, 31 |
| 2 routers, 8 cutovers | Median write stall, ms | 222, 271, 164 | 188, 201, 183 |
| | Longest, ms | 551, 628, 434 | 344, 291, 316 |
| | Read p99 of the whole scenario, ms | 807, 1,942, 364 | 1,081, 1,448, 527 |

Behind 200 routers the pools reach their limit of one backend per router and cell. Each of those serves more statements, so memory falls less than the count.
**With two routers the sizing saves no CPU time:** against the two undisturbed runs it costs about 10%, presumably the hand-overs. The median stall is unchanged too. The runs last under a minute and have no
autovacuum pass, in which fewer backends should gain most. The high read p99 of both variants was not examined.
