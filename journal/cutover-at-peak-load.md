# The cutover at peak load

## Problem

At 2,000 writes/s in 400 tables, 915fde8 stalled writes for a median of 660 to 820 ms and at worst 12 s, with a pause of only 110 ms. The source was at 85 to 93% CPU
for seconds before the freeze, and 19 of 63 attempts timed out waiting for writers.

## Profile

`log_statement_stats` for the mover's role gives the CPU time of each statement, whatever else loads the machine. On loopback at 1,000 writes/s, the application used 1.4 cores of the source.

| The source's work for one cutover | CPU-seconds |
|---|---|
| The scan of the references, on up to eight connections | 0.9 |
| The rounds' checks of references, which begin with that scan | 0.5 |
| The rounds' reads, every 40 ms from the request on | 0.2 |
| The sequences' highest keys | 0.1 |
| A background round, for comparison, every 2 s | 0.1 |

So the first guess, that reading the rounds' rows was the load, was wrong: checking references cost seven times as much. A scan above 1 s also made the gates wait four times
their duration, with rounds every 40 ms throughout. The copy audit then put a similar burst on the new owner, one second after the flip.

## What a round costs

CPU in ms for each changed table of a round, over four cutovers. One run of each build, at the same time.

| | Before | After | Change |
|---|---|---|---|
| Source: read the rows | 0.49 | 0.50 | |
| Source: check their references | 1.07 | 0.67 | One small statement per table, instead of a large one per reference. Statements per table fell from 1.66 to 0.81. |
| Target: delete, `COPY`, read back | 1.02 | 1.00 | |
| Target: search for residents that reference a deleted row | 0.37 | 0.20 | Skipped if every key has a row again. Searches per table fell from 0.29 to 0.07. |

**A round still costs per table:** 2.4 ms instead of 2.9. The rest is five statements that are parsed and planned each time.
`COPY` cannot be prepared. A prepared `SELECT` with binary results could replace `COPY TO`, but needs over a thousand cached plans on each of eight connections, and generic
plans for tables whose statistics do not know the tenant. It was not built.

## Changes to the schedule

| Question | Choice | Rejected |
|---|---|---|
| Rounds during the gates | The background interval, now counted from the round's start | |
| When does the attempt follow? | When a round takes within a quarter of its immediate predecessor's time | Any round that is no shorter than the last: one delayed round would start an attempt with a large backlog. |
| The scan and the audit | Half of one stream for their first 10 s, if the tenant is busy | The throttle alone, which reacts after a short scan has ended. A permanent limit, which would take days for a large tenant. |
| The wait for writers | Six times the median age of the oldest writer, sampled after each gate and round | Counting a writer that is still open: a long one, seen early, would raise the timeout that it then exhausts. |
| After a freeze has timed out | No gate is repeated | |

Three mistakes showed only in runs. Reverts were exempt from the slow start, and a move that takes over a reverse job counts as one, so nothing was paced. The slow start counted
the throttle's delay as work, and doubled it: one cutover took 33 s. And a writer of 30 ms, seen before the gates, doubled the lock timeout every 2 s up to its maximum.

## The 40001

All 19 failed requests of the first measurement were transactions that had read and not yet written at the freeze. 15 had a plain read, and 4 waited for the hot row with `FOR UPDATE`, on overloaded cells.
A router replays such a transaction and requires equal results. **Each read of the benchmark returns the index of its cell, so no replay of a read that finds a row can succeed there.**
The count is therefore that of all transactions which span a flip, and an upper bound for an application.

Routers hold new transactions from the announcement, but the freeze followed it at once. It now waits half of the median writer's age, at most 20 ms, in which an open transaction
reaches its first write. The freeze would have waited for most of that time anyway. Continuing a READ COMMITTED transaction without repeating its reads might remove the rest, but needs
proof that those reads had no effect, and was not built.

## Rows that change their parent

On loopback at 1,000 writes/s, a client gave a row another parent five times a second, and the benchmark's writers wrote its descendant tables. All 8 first attempts committed, 3 of them under a hold of the edges.
The pauses were 16 to 46 ms, against 15 to 49 without that client, and each cutover after the first took 3 s. The client got no error, and waited at most 55 ms. No long writers ran.

## Measurements

Installations of nine machines, 3 ms apart, with 8-core cells. At 2,000 writes/s three of four were overloaded without any move, at 65 to 85% CPU. So the load was
1,300 writes/s and 2,000 reads/s, which takes 44 to 64% of the owner.

```sh
remote run -native-schema -tables 400 -rows 400000 -neighbours 200 -neighbour-rows 200000 -long-writers 0 \
  -writes 1300 -reads 2000 -neighbour-writes 130 -connections 64 -interval 6s -moves 6 -control 8s
```

The first measurement still had the last two mistakes. Each installation ran both builds, and some runs were ended early. Stalls are medians and maxima in ms.
CPU is the median over the cutovers of the source's worst second before the flip. The times to the flip leave out the first move.

| Installation | Build, in order | Cutovers | Write stall | Controls | CPU, % | To the flip, s | Aborted attempts | Errors | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| A | Before | 5 | 1,562, 2,893 | 147, 387 | 84 | 13 | 0 | 2 | 10 |
| A | After | 2 | 379, 390 | 110, 146 | 86 | 25 | 0 | 0 | 7 |
| B | After | 6 | 166, 313 | 76, 87 | 65 | 7 | 0 | 0 | 1 |
| B | Before | 6 | 220, 353 | 93, 107 | 79 | 7 | 0 | 2 | 7 |
| C | After | 4 | **406, 838** | 86, 82 | 79 | 16 | 0 | 1 | 4 |
| C | Before | 4 | 264, 429 | 130, 154 | 80 | 7 | 0 | 1 | 2 |
| D, 2,000 writes/s | Before | 7 | 463, 9,397 | 398, 96 | 86 | 7 | 3 | 8 | 4 |
| D, 2,000 writes/s; its control was overloaded | After | 2 | 874, 1,342 | 63, 4,468 | 82 | 26 | 0 | 5 | 8 |

The second measurement had the final code, at 1,300 writes/s on other machines. H and I ran the peer afterwards.

| Installation | Build, in order | Cutovers | Write stall | Controls | Read stall | Pause | CPU, % | To the flip, s | Errors | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| E | Before | 6 | 291, 714 | 67, 177 | 115, 226 | 80 | 79 | 7 | 2 | 4 |
| E | After | 4 | **891, 2,867** | 154, 550 | 210, 309 | 153 | 77 | 35 | 0 | 12 |
| F | After | 5 | 271, 323 | 67, 110 | 136, 186 | 157 | 83 | 18 | 1 | 6 |
| F; a control was overloaded | Before | 5 | 376, 953 | 81, 4,534 | 141, 278 | 151 | 85 | 7 | 3 | 10 |
| G | Before | 7 | 146, 221 | 30, 36 | 103, 175 | 52 | 75 | 6 | 1 | 0 |
| G | After | 7 | **177, 239** | 91, 107 | 99, 130 | 71 | 61 | 7 | 1 | 1 |
| H | After | 10 | 204, 1,248 | 53, 58 | 125, 194 | 76 | 70 | 12 | 1 | 1 |
| H | Peer | 10 | 314, 356 | 54, 50 | 376, 412 | | | | 0 | |
| I | After | 7 | 536, **7,860** | 181, 163 | 191, 420 | 141 | 84 | 21 | 0 | 3 |
| I; a control was overloaded | Peer | 10 | 608, 1,157 | 126, 109 | 682, 799 | | | | 0 | |

## Result

- **No gain in the write stall is shown.** Three of the six pairs at 1,300 writes/s are better and three worse. The medians are 231 ms before, over 33 cutovers, and 260 after, over 28.
  The machines' own variation is larger: G's control tripled between its two runs.
- The source's worst second fell by 14 points in B and G, which had the least steal time, and did not change in the others.
- All 47 first attempts committed. So did all 33 of the old build at this load, which timed out only at 2,000 writes/s. The new timeout's gain is therefore shown only by `TestLockTimeoutCoversTheMeasuredWriters`, in a simulation.
- Errors fell from 11 in 33 cutovers to 3 in 28. The pause is longer in five of six pairs, in part because it includes the delay before the freeze.
- **The slow start delays the flip** by 0 to 28 s, and a stall is the longest latency of that longer period. The maxima above 1 s came with pauses of at most 217 ms, so they are not the pause. Their cause was not found.

The limit is the pause and the time to clear its backlog. A pause of seven round trips of 3 ms, 15 ms for writers and 10 ms for the final round is 46 ms, which the best cutovers reached, with stalls of about 100 ms.
The goal of half of the peer's excess over its control would be 185 ms in H, which had 204.
The next steps are to record when in its period each longest write occurs, and to replace the scan before each cutover, which takes most of the period, by the rounds' checks.

# Second attempt

## What the maxima were

`bench/remote` now samples both cells four times a second, and logs when each period's longest write was due. In the first 72 cutovers with it, seven had a write above 1 s. Each
fell into an **autovacuum pass** of the owner, or directly followed one of the new owner. They were 60 s apart, and some began seconds before any request.

A pass analyzes about 160 of the 400 tables in 5 to 7 s. Each table's invalidation makes every backend walk all of its cached plans, and then plan that table's statements again.
`perf` showed 1.6 cores in `PlanCacheRelCallback` and its callees on a cell that did not even have the tenant. The owner goes from 4.5 to 7.5 of its 8 cores. The holder of the hot row then
waits for a processor at each statement, 30 writers queue behind it, and the queue outlasts the pass. The earlier controls of 8 s had missed the passes, and periods of 7 to 36 s had not.

The peer had no write above 730 ms on the same machines. Its clients use unnamed statements, and PgBouncer reuses its most recent connections, so it has few backends and no cached plans of the application.
A router gives each client a backend of its own while the pool has room, so all 64 stay in use. Cutovers back and forth also enlarge the passes, because a round counts an update as a delete and an insert.

Outside a pass, the longest write is due at the start of the pause. It waits for the pause, and then for the hot row on a new owner that is saturated for 100 to 250 ms.

## Options

Three installations, with the gate's scan removed by a patch. The first four options alternated between the cutovers of one run. Times are in ms.

| Option | Measure | With | Without | Result |
|---|---|---|---|---|
| No scan at the gate: the chunks and the rounds [check the references](reference-scan.md) | Request to flip, median, s | 1.5 | 7 to 21, above | Kept |
| Two connections for a round after an interval, instead of eight | Longest write between two cutovers, one installation, consecutive runs | 72, median of 11 | 81 to 124, of 4 | Kept, and applied to the round's check of references too |
| The audit's slow start, against a plain delay of 3 s | The same, over three installations | 49 to 188, of 8 | 67 to 121, of 6 | No gain, so it is removed. The delay is kept. |
| The reverse job starts 2 s later | Write stall, one installation | 167 to 203, of 4 | 117 to 165, of 4 | Not kept. It takes 0.6 cores out of the second after the flip, but the longest write has ended before the job has connected, and its first round is three times as large. |
| No delay between the announcement and the freeze | Pause, one installation | 38 to 99, of 4 | 48 to 96, of 8 | Not kept. The freeze waits longer instead. |
| A gate that waits up to 10 s for the end of a pass on either cell | Write stall of the cutovers in a pass, at 2,000 writes/s | 751 to 6,532 | 1,404 to 5,046 | Not kept. The pass stalls the owner with or without an attempt, and a flip even relieves it. |
| Routers with `--pool-size 28 --tenant-pool-size 24` | Median write stall at 2,000 writes/s, two installations | 93 and 138 | 228 to 276, and 210 | **The largest gain**, and a setting. The slower installation still stalled 2.9 s in a pass. |
| Only `--tenant-pool-size 24` | The same at 1,300 writes/s | 137 | 142 | So the number of backends matters, and not how many run at once. A limit on the backlog's concurrency was therefore not built. |

The default pool is unchanged. A pool that sizes itself would have to weigh hand-overs against cold plans, and a backend that it closes after one burst is cold in the next.
The gate's query counted the tables whose `pg_stat_get_last_autoanalyze_time` or `pg_stat_get_last_autovacuum_time` was within 2 s, and waited from eight.

## Where the time goes

| Request to attempt, at 1,300 writes/s | ms | The pause | ms | Its limit |
|---|---|---|---|---|
| The round in progress | 60 | The delay before the freeze, and the freeze | 14 | 10: one round trip and the writers |
| The gates | 140 | The final round, of about 75 keys in 30 tables | 20 | 7: three round trips |
| The preparation, mostly the sequences' highest keys | 550 | The seal | 9 | 3 |
| The first execution of the pause's checks | 100 | The commit | 7 | 5 |
| Three rounds: 1,200, 140 and 70 keys | 180 | The activation, among 100 arriving requests | 14 | 3 |

**A round that costs per row was not built.** It could take at most 13 ms from a pause of 65 and a stall of 150. The checks of the catalogs and the sequences take 5 to 12 ms beside the round, so about 8 remain.
After an ANALYZE the catalog check reads its details again, and took 45 ms in one pause.

## The 40001

With reads that do not name their cell, routers replay the transactions that span a flip. The 24 cutovers at 1,300 writes/s with the delay before the freeze had no error in the first two installations.
 At 2,000 writes/s, 37 requests failed in 204 cutovers.
A replay must find equal rows, which the hot row prevents when it has a queue; the failures were not examined one by one.

## Result

[The figures](figures.md#near-a-cells-capacity) are of nine installations at once, with 306 cutovers.

| Goal | 1,300 writes/s | 2,000 | 2,000, smaller pool |
|---|---|---|---|
| Median write stall within the control plus half of the peer's excess, ms | 175 against 203 | 240 against 301 | 131 against 198 |
| Never above 1 s | **9,858** | **10,928** | **7,195** |
| The same, of the periods in which no sample showed an autovacuum worker | 495, of 82 | 7,553, of 74 | 720, of 76 |

- The median's goal is met, and the maximum's is missed by far. A sample lists only a cell's six most frequent activities, so it can miss a worker.
- The worst second's CPU is 1.5 times the control's, against a goal of 1.3, and a flip follows its request after 1.6 to 2.6 s.
- **Not shown: that a pass stalls as long without a move.** The controls ran in the first three minutes, when fewer tables were due and backends had fewer plans. Their longest write with the default pool was 161 ms.
  An exporting owner has more CPU per write, more cached plans of the fence, and the rounds. A control after the moves, and one with an exporting tenant but no rounds, would separate these.
- The next attempts are fewer cached plans for each table in the fence, a pool that stays small by itself, and rounds that update rows instead of deleting and inserting them.
- On a disk of 3,000 operations a second, the warming kept the flip at 112 to 333 ms in three runs, and then the audit stalled commits for 3.4 to 4.4 s. In the first run its sessions were
  writing and flushing data pages, probably for hint bits. The throttle does not prevent that.
