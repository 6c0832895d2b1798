# The CPU cost of a move

## Problem

On 8 cores the copy ran at half the speed of plain `COPY`, and a 10 MB tenant in 400 tables cost about 6 CPU-seconds.

## Recipes

All are `bench/move` on 8-core virtual machines with PostgreSQL 18. `SIZES` is `-source-size 500MB -target-size 250MB`, and `LOAD` is `-source-writes 600 -target-writes 300`.

| Name | Arguments |
|---|---|
| Unthrottled | `basic -size 1GB -unthrottled -native-schema SIZES -writes 100 -reads 100 -source-writes 100 -target-writes 100 -warm-up 1s -window 2s` |
| Throttled | `basic -size 1GB SIZES LOAD -writes 300 -reads 500 -warm-up 8s` |
| Standbys | `ratio` as in figures.md, with `-source-size 500MB -target-size 300MB -warm-up 15s -window 20s -setting wal_init_zero=off` |
| Small | `small SIZES LOAD -reads 100 -warm-up 3s -window 2s` |
| Many | `throughput -tenants 24 -size 240MB SIZES LOAD -warm-up 8s -window 6s` |
| Concurrent | `concurrent -size 200MB -source-size 200MB -target-size 100MB -warm-up 1s -window 3s`, at the rates of Unthrottled |

## The limit

CPU-seconds for 1 GB, in one run each, with huge pages:

| | Plain `COPY` | Cellshift, hashing text | Hashing values |
|---|---|---|---|
| Target | 19.5 | 36.2 | 29.5 |
| Source | 3.5 | 13.1 | 9.5 |
| Mover | With the clients | 4.7 | 4.1 |
| Clients, their backends, routers and controllers | 4.0 | 16.3 | 11.4 |

The machine is CPU-bound, and the target's inserts into three unique indexes are the limit. Verification reads every row again on both cells, and the plain copy has no tenant traffic.
So 90% of its speed needs spare cores. Without huge pages, both times nearly double.

## Changes

| Change | By itself, in single runs |
|---|---|
| Integers, timestamps, UUIDs and booleans are hashed without their text form | Unthrottled: 11.3 to 8.6 s, with the profiler; the table above |
| Up to 12 small tables share a transaction and a comparison script | Many, at an intermediate throttle: 56 to 33 s |
| Sequences are prepared during the end of the copy | The phase `ready`: 0.55 to 0.09 s |
| Concurrent moves share one preparation, and one catalog read | Not isolated. Before, 24 moves made about 45 surveys of 0.4 s on the source. |
| Preflight keeps its connections, and overlaps the fence check with the row checks | No gain for one move on 8 cores, where it still takes 1.2 s |

Together, in three alternating runs against c058444, with huge pages:

| | Before | After | Peers |
|---|---|---|---|
| Unthrottled, start to flip, s | 9.9, 9.3, 9.7 | 8.7, 7.7, 7.8 | `native-8`: 10.9, 10.9, 9.9 |
| Its copy phase, s | 7.0, 7.1, 7.3 | 7.0, 6.1, 6.2 | `copy-8`: 4.0, 4.0, 3.5 |
| Small, s | 2.65, 2.71, 2.37 | 1.62, 1.92, 1.90 | |
| Many with `-unthrottled`, tenants per hour | 4,768, 3,723, 4,990 | 7,677, 9,093, 7,610 | |
| Concurrent, mover's peak MB | 483, 500, 551 | 279, 247, 269 | |

## What did not gain

- **`record_send` or `array_send` in place of the text form:** 0.99 and 0.91 µs per row, against 1.17. `hash_record_extended` was rejected on paper: it folds
  64-bit values to 32 bits, and its sum is the same after two rows exchange a value.
- **Six streams per table, not three**, so that the largest table ends sooner: 8.7 and 8.7 s, against 8.6 and 9.2. It was not tried on 32 cores.
- **Eight streams, not 16:** 16.7 and 17.3 s against 17.7 and 18.3, without huge pages. A search for the best count could not resolve that within a short copy, so none was built.
  Eight streams did lower the neighbours' p99 by a fifth to a half.

## The cost of the ledger, the partition check and the checks of the boundary

`go run ./bench/move basic -unthrottled -warm-up 6s -window 4s`, alternating, on an idle 32-core virtual machine without huge pages. Seconds:

| Commit | Move | Preflight | Copying | Ready |
|---|---|---|---|---|
| 0e62bd1 | 18.42, 18.49, 19.26, 19.03 | 1.24 to 1.55 | 16.3 to 17.4 | 0.09 to 0.11 |
| f98f25e | 19.77, 19.16, 19.26, 19.11 | 1.55 to 1.71 | 16.9 to 17.4 | 0.21 to 0.23 |

The median is 2.4% higher, inside the first commit's range. But preflight and the gates before the cutover add about 0.45 s in every run, so that is probably real.
An earlier comparison, with 2922071, gave 22.46, 19.20, 18.92 against 19.14, 19.18, 20.25. The pause was 18 to 47 ms before and 20 to 37 ms after.
