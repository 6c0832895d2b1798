# The work of many routers, and the recovery from overload

**Problem.** With prototypes that took the lock table out of the hand-over and the replay probe, a move of 300 MB behind 200 routers still stalled writes for 10 to 25 s.
Release 54ffe4b had 0.1 to 0.5 s. Nobody had measured what happens after an overload or a restart.

All times are from PostgreSQL 18 on 16 cores of a machine that other work kept 70 to 99% busy, so they vary more than the changes that they measure. The counts do not.

## The second regression

```sh
go run ./bench/move standin -tables 400 -size 300MB -source-size 400MB -target-size 100MB -writes 1000 -reads 1000 -source-writes 1000 -target-writes 500 \
    -unthrottled -warm-up 5s -window 10s -setting max_wal_size=2GB -setting shared_buffers=1GB -setting wal_buffers=64MB -dir /dev/shm/DIR
```

| Build | Machine idle | Longest write | Move |
|---|---|---|---|
| b444a288 with the prototypes | 24% | 0.72 s | 26 s |
| The same, clients with priority | 3% | 10.3 s | 68 s |
| 54ffe4b | 9 to 25% | 9.5 s | 37 s |
| 54ffe4b, clients with priority | 8%, 51% | 0.17 s, 0.09 s | 22 s, 14 s |
| Now, clients and controllers with priority | 33%, 16%, 43%, 11% | 0.57 s, 0.72 s, 0.51 s, 1.14 s | 18 s, 23 s, 19 s, 30 s |

**A wrong guess.** After the first and the third row I took the stall for the machine's noise. That is half of it: see the next section. But in the second row the stall began in *preflight*,
with 31 backends waiting for `LockManager`.

**The cause.** The prototype skipped the replay probe only for an exporting tenant. The routers learn of a move before the source exports, and preflight lasted 13 s or more. Throughout, each
transaction that began with a read scanned the lock table, also the ones that then lock the tenant's hot row. A count settled it where times could not. In `test/budgets`,
without the cached sequence and the two functions, a prepared write transaction in preflight cost:

| Build | Thousand instructions | Reads of the lock table |
|---|---|---|
| 54ffe4b | 306 | 0 |
| b444a288 with the prototypes | 4,490 | 1 |
| With [the catalog version](catalog-version.md), whose probe is skipped for every current admission | 528 | 0 |

The probe still reads the lock table from a cutover's announcement to its end.

**Still open.** The longest write is now at the flip, at least 0.3 s above that of 54ffe4b, although the pause takes 60 to 105 ms. The run with the prototypes had it too, so the batches of the
warm-up are not its origin. Samples of the target every 100 ms in the fourth run show two leads, neither of which I tested:

- Right after the activation, 64 backends were in `admit_tenant`. The warm-up only parses that call, and the target's `ANALYZE` has invalidated what they had cached.
- The backlog then raised the routers' demand, and about 50 warm backends were replaced by new ones within 0.7 s. The allocator allows such a burst of preemptions.

## The benchmark starved its own clients

Linux's autogroups divide a busy CPU among sessions, and every router and backend is a session. In a collapse, `perf` showed the load generator with 1% of the CPU. It stalled between
the statements of a transaction that held the hot row, and about 100 backends were `idle in transaction`. The controllers starved too, and lost their quorum.
`bench/move` now raises the weight of both. With that and less steal time, the same overload ran 341,000 additional writes instead of 84,000, and delayed the other clients by 0 instead of 11 s.

## Work that grew with the routers

| Work | Before, at 200 routers | Now, computed from the limits |
|---|---|---|
| The target's warm-up | One hand-over of every backend for each new statement: 59,000 in 26 s | Batches, 40 a second in all: about 100 hand-overs a second. `is_owned` runs once for a backend. |
| A standby's role | 1,000 queries/s | 200/s |
| Logins after a failed one | Up to 16 at once from each router, every 50 ms | One from each, 400/s in all |
| The timer of waiting requests | 20,000 checks/s, each of which built a report | It doubles to 160 ms: 1,250/s |
| Reports of a rising demand, and of an unmet one | Up to 40,000/s, and 1,000/s | 2,000/s, and 400/s |
| One renewal at a slow or refusing controller, in 2 s | A probe every 100 to 250 ms, a new connection for each that timed out, and a retry every 25 ms | At most 3 requests, or 17 (tested) |

These went in together with the catalog version, so no run shows the gain of each. I rejected faster role probes while the primary fails: a slow cell would then get more of them.
The price is that 200 routers find a promotion up to 1 s later.

Unchanged: 1,400 renewals, latency reports and heartbeats a second. They cost the cells nothing, and the controllers 0.3 cores during a move. Released routers probe a stream after 500 ms of
silence, so the heartbeats cannot become rarer. The start and the end of an export still discard all admissions, which costs about 0.07 cores.

## Recovery

```sh
go run ./bench/move recovery -methods cellshift,pgbouncer -repeat 2 -tables 100 -size 100MB -source-size 200MB -target-size 50MB -warm-up 4s \
    -setting max_wal_size=2GB -setting shared_buffers=1GB -setting wal_buffers=64MB -dir /dev/shm/DIR
```

Seconds from the end of the disturbance until the clients were on schedule. No direct login was refused or took over 1.5 s, and every history was right.

| Disturbance | Before, with starved clients; one run | Routers | PgBouncer, unfenced |
|---|---|---|---|
| 30 s of saturation | 1.9 | 0, 0 | 0, 0 |
| Kill and restart of 200 proxies | 8.8 | 2.1, 3.0 | 0.5, 0.3 |
| Restart of the source | 2.5 | 0.8, 1.5 | 0.4, 0.2 |

The schedule hides stuck clients, because the others take their requests. The routers' last request above 1 s ended within 0.1 s of these times. PgBouncer has such
requests without any disturbance, since a long writer takes one of its two backends, so that figure cannot be compared.

After the restart of the routers, the cells had no backend for 3.5 s. There were three causes:

1. A killed router kept its shares for 3 s. Now it loses them after 0.75 s if another has started under its name, and the cells show none of its backends. I rejected an immediate
   transfer: a router that stops gracefully frees its port while its statements still run, and names need not be unique.
2. That evidence came from a sample that a busy cell postpones by up to 6 s. A replacement now requests one.
3. The start of 200 processes starved the coordinator, and each lapse of its quorum froze all shares for 1.5 s. That is the shared machine's doing.

The routers remain about 2 s slower than PgBouncer here. Each must load 11,000 routes and get a share, and a new backend must plan the fence's statements. I did not separate these.

## Budgets in CI

`pg_stat_statements` cannot show whether the planner has removed a scan of the lock table, and a router cannot log in to a server under callgrind within its 3 s. So `test/budgets` records
the router's messages, and replays them. On b444a288, a read with a hand-over costs 21.3 million instructions, 30 catalog scans and one read of the lock table, and every later
request on that backend 17 million. Now it costs 379,000 and neither, against 95,000 without a hand-over. That difference is the next cost to remove: behind 200 routers, half of the requests pay it.
