# A snapshot per chunk, or one snapshot

## Problem

A copy takes hours at scale, and the tenant keeps writing. The usual method copies under one
exported snapshot and holds the changes until the end. Cellshift takes a short snapshot per chunk
and applies changes meanwhile, which needs the tracker in `internal/snapshot`. Is that worth it?

## Options

All three are in `bench/alternatives/copy.go`, and use the product's COPY, log reader and applier.

- `chunk`: the product.
- `one-spool`: one snapshot. The log is read, and its keys are spooled.
- `one-wal`: one snapshot. The slot retains the log.

## Measurement

`go run ./bench/alternatives snapshot`: 900,000 rows (350 MB of COPY data) in 12 tables, 8 streams,
6,000 tenant and 6,000 neighbour writes/s. PostgreSQL 18, 32 cores, loopback. Three alternating
runs; each ends with a comparison of all tables. A move has converged after a complete round of
under 100 ms. Dead tuples are those that `VACUUM` of the largest table cannot remove at 80% of
the copy. WAL is the peak that the slot has not acknowledged.

| Unthrottled | `chunk` | `one-spool` | `one-wal` |
|---|---|---|---|
| Copy, s | 3.51, 3.42, 3.37 | 2.88, 2.87, 2.52 | 2.82, 2.53, 2.48 |
| Converged, s | 3.59, 3.45, 3.41 | 3.01, 3.00, 2.63 | 3.35, 2.96, 2.94 |
| Oldest snapshot, s | 1.0, 0.7, 0.8 | 2.8, 2.7, 2.4 | 2.7, 2.4, 2.4 |
| Dead tuples | 585, 630, 210 | 4,152, 4,303, 3,758 | 4,478, 4,015, 3,772 |
| WAL, MB | 24, 17, 18 | 26, 26, 23 | 29, 25, 25 |
| Spool, MB | 0 | 0 | 0 |

| At 30 MB/s | `chunk` | `one-spool` | `one-wal` |
|---|---|---|---|
| Copy, s | 12.4, 12.4, 12.4 | 12.6, 12.5, 12.6 | 12.9, 12.8, 12.9 |
| Converged, s | 12.5, 12.4, 12.5 | 16.5, 13.4, 13.2 | 14.7, 14.6, 14.8 |
| Oldest snapshot, s | 3.0, 2.4, 2.2 | 12.4, 12.4, 12.5 | 12.8, 12.7, 12.8 |
| Dead tuples | 4,289, 2,648, 3,714 | 21,900, 21,940, 21,500 | 21,950, 21,950, 21,820 |
| WAL, MB | 28, 27, 27 | 42, 44, 42 | 121, 121, 122 |
| Spool, MB | 0.2, 0, 0 | 15, 12, 11 | 0 |

A simulated crash cancels the mover's goroutines and closes its sessions after 173 MB.

| Crash | `chunk` | `one-spool` | `one-wal` |
|---|---|---|---|
| Sent again, MB | 99, 84, 122 | 99, 96, 116 | 70, 96, 67 |
| Converged, s | 4.43, 4.26, 4.91 | 3.66, 3.46, 4.33 | 3.90, 4.21, 4.35 |

## Conclusion

A snapshot per chunk stays. One snapshot converges 13% sooner (medians) on a copy of three
seconds, presumably because it runs no rounds; it also skips the tracker's `ANALYZE`. But its
snapshot age, dead tuples and backlog grow with the duration of the copy, for every tenant of the
source, while those of `chunk` depend on the duration of a chunk. At twelve seconds it is already
slower, and holds back six times as many dead tuples. Longer copies were not measured.

A wrong guess: a crash was expected to cost one snapshot its whole copy. Replacing rows by key
is idempotent, so the prototype resumes under a second snapshot, and loses only the eight
chunks in flight, as the product does. A method that needs exactly one snapshot would lose all 173 MB.
