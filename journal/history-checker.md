# History checker and benchmark method

## Problem

The promises are about what clients saw: exactly-once writes, one owner, no stale read. The check
has to handle tens of millions of operations, hot rows, writes of unknown outcome and a hundred moves
of one tenant, and it must not trust any code of the product.

## Options

| Option | Outcome |
|---|---|
| A general linearizability search | Not built. Its cost is exponential in the concurrent and unknown writes of a hot row. |
| An audit row for each write | Not built. It doubles the write load, and checks the audit table instead of the 400 others. |
| A version and a sum of random tokens in every row | Chosen. Each response gives its write's position, so the check is a sort. |

A gap between two observed states must be filled by writes of unknown outcome, which is a subset
sum problem. The search tries the most recent candidates first and stops after 2^22 steps; such
gaps are counted in `UnresolvedGapCount`, and only their size is checked. A row whose delete may have
committed has no final state to compare, so its last updates are checked only by responses.

Ownership needs no epoch from the product. Each response names its cell, the test lists the moves,
and a greedy pass looks for move times that explain every write. Overlapping requests cannot show
two owners; the lost write that follows from them does.

Rows are addressed by (tenant, number) and never by ID, so the same clients work across a remap.

`test/checker` shows on a real cluster that the check fails with a disabled fence (two owners, lost
writes, stale reads) and with one dropped change (exactly one lost write).

## Mistakes in the benchmark

Measured on a shared 32-core machine, one run each, PostgreSQL 18, 2 GB tenant.

- **New WAL segments.** During a plain 8-stream COPY the target neighbours' p99 rose from 5 ms to
  11 s. The first guess was stale sequential-scan plans on growing tables. Wait events showed commits in
  `WALWrite` behind `WalInitWrite`: a new server zero-fills each segment under the WAL write lock. With
  recycled segments the p99 went from 12 ms to 16 ms, and the copy took 11.1 s instead of 12.1 to 14.0 s.
  The benchmark now preallocates WAL for all methods.
- **An unfair peer.** PgBouncer's cutovers stalled for up to 16 s, with 103 errors in 100 cutovers.
  `RELOAD` interrupts a server login in progress, which starts `server_login_retry` (15 s). With that
  setting at 0 there were no errors.
- **A weak peer.** Built-in table synchronization took 22 s; parallel COPY under the slot's exported
  snapshot took 14.7 s. For tenants of 10 MB in 400 tables they moved 512 and 11,477 tenants per hour.
  Both are kept, as `native` and `hybrid`.
- **Hidden overload.** When clients fall far behind, a cutover's window contains no requests and its
  stall reads 0. Such runs are now marked `overloaded=1`.
