# Work that grew with the sequences and with the purge

The [runs on separate machines](where-the-time-goes.md) and the [stand-in](stand-in.md) had left two suspects: the sequences at the cutover, and preflight. A profile found a third in the purge.
All times are from PostgreSQL 18 on a machine with a load average of 50 to 200 on 32 cores, so the counts are the better evidence.

## Sequences share a transaction

A cutover replaced each of the target's shares in a transaction of 12 ms. The first guess was round trips, but those took 2 ms. `ALTER SEQUENCE` replaces the sequence's file,
so its commit flushes the WAL and scans all shared buffers. That is from PostgreSQL's behaviour as I recall it; the gain below agrees with it, but I took no profile.

| Option | Verdict |
|---|---|
| Pipeline the transactions | Not built. It saves only the round trips. |
| One transaction for all | Not built. One busy sequence would fail it, and `nextval` would wait for all the others. |
| A transaction waits for its first sequence as before, and then adds others for 20 ms, each in a subtransaction with a lock timeout of 5 ms | Chosen. A change that fails is the first of the next transaction, so timeouts and errors are handled as before. |

| `go test ./internal/feature/idrange -run '^$' -bench PrepareMove -benchtime 3x`: 300 sequences, 4 GB of `shared_buffers` | Alternating runs, s |
|---|---|
| A transaction for each | 11.9, 3.8, 3.5 |
| Shared transactions | 1.5, 0.84, 1.0 |

The price is that `nextval` can wait about 25 ms longer, once, for a sequence that is first in its transaction.

## No attempt overlaps a write to the spool

Faster sequences alone would not end the aborts with "waiting for spooled changes to be applied", since the gates and `ANALYZE` also took 5 s without a round.
An attempt already stopped new writes to the spool, but not the one in progress. If that ends while the final round takes its batch, the batch is incomplete. If it ends just before, the pause applies those changes again.
A round that overlaps such a write is now followed by another. The cause is from reading the code, and a test shows the repeated changes. **The rate of aborts was not measured again.**

## The purge's search for referrers

Each 4 MiB of deleted rows searches for rows that reference them. The planner scanned a whole referencing table for most of these searches, so that cost was the product of the two tables' sizes.
By its estimates, a tenant of 50 GB would have had all tables with an `author_id` scanned 25 times for that column alone.

These are the searches of at least 10 ms, in one run each:

```sh
bench/move basic -purge -prepare -unthrottled -streams 2 -tables 100 -size 1500MB -source-size 200MB -source-tenants 900 -target-size 80MB -target-tenants 200 \
  -writes 200 -reads 20 -source-writes 100 -target-writes 50 -setting shared_buffers=512MB -setting session_preload_libraries=auto_explain \
  -setting auto_explain.log_min_duration=10 -setting auto_explain.log_analyze=on -setting auto_explain.log_timing=off -setting auto_explain.log_buffers=on
```

| | Sequential scans | Pages read from outside `shared_buffers` | Pages found there | Time, s |
|---|---|---|---|---|
| Before; the log has only the first two thirds of the deletions | 199 | 224,000 | 1.8 million | 15.7 |
| Referencing tables are deleted and vacuumed first | 172 | **1,295,000** | 0.7 million | 20.4 |
| And a search of 500 keys or more must use the column's index | 0 | 8,000 | 3.3 million | 3.9 |

**The order alone was a loss.** The vacuumed table has few rows, but its statistics still promise 16 for each key, so its scan looks cheaper still.
Forced lookups alone were not run. They would fetch each of the tenant's own referrers from the heap, which the order avoids.

Only a table without children is deleted earlier. Lookups are forced only under a plain B-tree index on a column without a collation, since a nested loop without an index is quadratic.

## Preflight and the copy's checks are unchanged

| Step, in the first run above | Finding |
|---|---|
| The first search for rows that violate a foreign key | Under 1 s. **The stand-in's 128 s were those of an earlier scan of the heap.** The search now reads the link's index. |
| The slot's wait for long writers | 4.2 s, before the checks, and a wait of about 3 s for the export follows them. Neither grows with the tenant. Overlapping the first with the checks was not tried. |
| The tables' sizes | At most 4,001 rows and 128 pages of each table. |
| The copy's checks of references | About 4 µs for each row, with `auto_explain`. They read each range once, and look each distinct key up by index. I found no bad plan. |

## What still grows faster than the tenant

- **A key range below a `parent` rule can read all of the tenant's rows of its table,** if a few parents have most children: 273,000 pages to compare five chunks of 12,000 pages together.
  A [physical scan](physical-scan.md) avoids that above 128 MiB, but not for a tenant on less than a quarter of the table's pages.
- The purge can still scan a referencing table for each range if the column is text, has only a partial index, or is one of several.
