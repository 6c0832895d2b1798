# The WAL of a purge

## Problem

Where tenants' rows are interleaved, a purge and its vacuum wrote many times the tenant's size in WAL. `pg_waldump --stats` shows that 97% of it is page images, of pages that hold mostly other tenants' rows.

## Measurement

A parent table and a child table, 500,000 rows of words from a skewed vocabulary, of which the tenant has 23% at random: 44 MB with indexes. PostgreSQL 18 with checksums, and `max_wal_size` of 48 MB,
so that checkpoints separate the passes as they do for a large tenant. A manual `VACUUM` after a checkpoint stands for autovacuum. One run each; page images in MB.

| | `DELETE` | Hint bits | Vacuum of the heap | Of the indexes | All WAL, times the tenant's size |
|---|---|---|---|---|---|
| Before | 155 | 155 | 119 | 17 | 10.05 |
| After | 75 | 39 | 56 | 9 | 4.34 |

- **Compression** gains a factor of 2.1, by the images of the `DELETE`. `wal_compression` can be set per transaction, with a grant that the cell's role now has. The gain depends on the data, and is small for random bytes.
- **The purge's own vacuum** of each level of tables, at once, is what lets the other two passes be compressed too. It also found some pages still within their checkpoint: 10,800 images for hint bits instead of 19,400, which is 16% of the new total.

The price is that a purge now ends only after its vacuum. That paces itself at half of the cell's WAL rate, and yields to a migration.

A `DELETE` is charged only afterwards, so its ranges are 4 MiB instead of 16, and it is charged for its time as well as for its bytes. The throttle's correction by the server's WAL does the rest.

## Physical order, and a second read

With random keys, every key range touches pages all over the heap, and each checkpoint between two ranges logs them again. A prototype, with 1.1 million rows of which the tenant has 23%, and a checkpoint after each of 64 key ranges:

| Order | Images of each heap page | WAL, times the tenant's size: uncompressed; lz4; zstd |
|---|---|---|
| Key ranges | 6.8 | 22.1 |
| Page ranges | 3.15 | 10.3; 4.5 |
| Page ranges, each read again after its `DELETE` | 2.15 | 6.8; 3.1; 2.3 |

In the product, `TestPurgeOfAQuarterOfATableLogsTwoImagesOfEachPage` has **3.33** with the second read and 5.00 without it. Its rows compress less than the prototype's. The limit is two images: one for the deletion, and one for the vacuum's second pass.

| Question | Choice | Rejected on paper |
|---|---|---|
| When to read again | From a queue, once no snapshot is older than the deletion | At once: on a cell with clients some snapshot is always older, and nothing is pruned. A periodic vacuum without index cleanup: it reads all pruned pages again each time. |
| Which tables | Those in which a quarter of 128 sampled pages have a row of the tenant | The tenant's share of the rows: an aborted import is all at the table's end. |
| Rows that move to a passed page | The key ranges follow the vacuum, and find them | A check of the file's number, which misses a foreign key's action. |

The server prunes on a read only if a page is nine tenths full. A table with many partitions keeps its key ranges.

## The rate of a statement

At [1,000 pages a second](bugs/audit-and-purge-stall-cell.md) for each stream, the audit of a 3 GB tenant in a 13 GB cell had not ended after 200 s, on idle disks. Only a dirty eviction does the harm.
So the rate is now multiplied by the server's evictions per write, up to eight. The counters are seconds late, so a statement can exceed the old rate of writes for that long. The gain was not measured.

That tenant's purge deleted 2,000 rows a second, mostly held by the limit on dirty evictions, which [counted the clients' own](stand-in.md#the-sources-evictions-are-its-clients). Only a copy's target has that limit now.
A page range no longer paces itself, and is charged twice its 4 MiB. The checks of references were also charged to the target, which they hardly read, and no longer are. None of these was timed.
