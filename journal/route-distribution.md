# Delivering a route change to 200 routers

## Problem

Routers hold statements from prepare until complete, so the delivery of a route is part of the clients' pause. The target is 50 ms at p99
to all of 200 routers, with 100,000 tenants and 100 cells.

## Design

- Each controller has one etcd watch. Its goroutine puts a change into each stream's pending map and wakes that stream. Nothing polls.
  A router that does not read costs one entry per changed tenant, and delays no other.
- A reconnecting router sends a cursor, and gets only the routes that changed since. Without it, one paused controller would make a
  third of the routers load 100,000 routes each, in the middle of a cutover. The cursor is valid on every controller.
- Routers that connect together share one snapshot of the routes, which is sent in messages of 2,000.
- An etcd watch per router was not built: it would send whole move records, and needs etcd credentials that can read the DSNs.

## Results

`go run ./bench/routes -changes 150`, three runs of the same binary. One 32-core AMD EPYC machine ran all 207 server processes, and
unrelated tests too. Times are in ms from before the mover's call, so they include the etcd commit.

| Load average after the run | Call, p50 / p99 | One router, p50 / p99 | Last router, p50 / p99 / maximum | Controller, MB / peak | Router, MB |
|---|---|---|---|---|---|
| 88 | 3.8 / 15.8 | 4.9 / 20.8 | 8.3 / 26.1 / 35.9 | 317 / 542 | 109 |
| 119 | 11.4 / 38.7 | 13.2 / 41.9 | 20.3 / 53.9 / 97.8 | 314 / 414 | 114 |
| 105 | 7.7 / 19.9 | 9.0 / 26.4 | 14.5 / 45.4 / 50.3 | 316 / 487 | 117 |

The second run misses the target by 4 ms. With 150 changes, p99 is the second worst one. The median router has a change 1 to 2 ms after the
mover's call returns, and the last one 5 to 9 ms after, so most of the tail is the call itself, on a machine with three to four runnable
threads per core.

On an otherwise idle machine of that kind, the unchanged design meets the target with a p99 of 12 to 17 ms (docs/router.md). The call is still
most of it: its p99 was 8.5, 10.5 and 12.9 ms. So nothing was tuned. No run on separate machines is recorded here.

Adding the cells took 149 to 167 s, for 10 million fence rows. A coordinator that takes over registers every tenant on every cell again,
eight cells at a time, because it cannot know what a promoted standby lacks. That pass changes no row, and its duration was not measured.
