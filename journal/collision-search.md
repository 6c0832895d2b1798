# Finding collisions

## Problem

Every unique index and exclusion constraint must be compared across two cells, with bounded memory and short
snapshots. Preflight precedes the copy, so its time adds to every move.

## What was tried

The benchmark is `BenchmarkMoveSetup` in `internal/preflight`: 400 tables, each with a sequential primary key and a
globally unique pseudorandom `bigint`, which is the hard case. The machine was shared, so the figures give a direction only.

| Approach | Result |
|---|---|
| Compare minimum and maximum | Not built. With sequence shares both cells have low and high IDs, so the ranges always overlap. |
| Alternating index seeks | Proves any few alternating ranges disjoint in a few round trips. Kept, limited to 16 seeks. |
| Merge both indexes in windows of up to 65,536 entries | 4 million rows: 2.0 s in one run and 8.6 s in another, with single windows of 650 ms. The guess was 0.15 µs per entry, which needs an index-only scan; the slow run probably came before VACUUM. It is also serial per index. Removed. |
| Scan the smaller side in 8 MB heap ranges, one `LATERAL` lookup per key | 2.5 s at a load average of 20, about 4 µs per key, and parallel. Kept for composite keys and exclusion constraints. |
| The same with `= ANY (array)` for single-column keys | Lookup time fell from 28 s to 16 s, summed over three runs; the total stayed at 2.4 s, with the load average rising to 70. Kept. |

For a small tenant, the cost is planning 1,200 statements on cold catalog caches. One read per table serves all of its
indexes and gives the exact row count, eight tables share a round trip, and eight sessions work in parallel: 264 ms
for 20,000 rows, of which 60 ms is the check of the fence.

Resolving the owner of each target row costs index lookups along the parent chain. It is skipped when the target's
fence says that no move has left rows of the tenant there.

## Row estimates

The planner assumes that every parent has the same number of children, and the tenants worth moving are the ones for
which that is false. A sample of 128 pages per table estimated 3.94 to 4.13 million rows for a tenant of 4 million.

## What remains

The cost follows the smaller side. When both cells are of similar size and have a random unique key, it is well above
the few percent of a move that was the aim. Overlapping it with the copy would hide it, but `refuse` promises to stop
before copying.
