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

Not tried: pruning each range right after its `DELETE`, which would save the image for the hint bits for a large table too, at the cost of reading every range twice.

A `DELETE` cannot be paced, so its ranges are now 4 MiB instead of 16, and it is charged for its time as well as for its bytes. The throttle's correction by the server's WAL does the rest.
