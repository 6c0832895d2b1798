# Index builds after the load

## Problem

B-tree inserts limit the copy. On an empty target, such as a new cell or the database of
`--on-collision isolate`, a sorted build after the load is cheaper. The difficulty is safety:
an index that a crash loses makes no query wrong, so nothing would report it.

## Options

| Decision | Option | Result |
|---|---|---|
| Record | Drop the index, and store its DDL in a Cellshift table | Rejected on paper. The text is stale after a migration renames a column, a migration's `DROP INDEX` fails or is undone, and uninstalling drops the record. |
| | **Replace it with an empty placeholder**, whose predicate is false | Chosen. Migrations act on it as on the index. Creating it proves that the role may build the index. |
| Time | As soon as each table is copied | Not built. A round would wait for the build's lock while it holds a source snapshot. |
| | **Between two rounds, after verification** | Chosen. No snapshot is held, and the changes are spooled. The builds do not overlap the copy. |

A build creates `cellshift_index_<placeholder's OID>`, and a short transaction swaps the two. So
several indexes of one table build at once, and a resumed move keeps the finished ones.

Not deferred: unique, exclusion, clustered and partitioned indexes, those that call a function
that is not built in, and the narrowest index for each lookup that the move needs.

## Measurement

`go run ./bench/alternatives indexes`: 3 million rows (1.4 GB before the secondary indexes) in 12
tables, each with 3 unique and 4 secondary B-trees; 2,000 writes/s through routers; unthrottled.
PostgreSQL 18, 32 cores, loopback, ext4. Three alternating runs, each checked against the
clients' history and the source's index definitions.

| | Indexes in place | Deferred |
|---|---|---|
| Start to flip, s | 22.4, 21.9, 22.1 | 14.4, 15.4, 13.2 |
| Until the copy ends, s | 21.9, 21.4, 21.6 | 12.3, 13.2, 11.7 |
| Target WAL, MB | 2,891, 2,891, 2,891 | 2,017, 2,017, 2,014 |
| Target indexes, MB | 519, 520, 519 | 450, 450, 448 |

The median move is 1.54 times as fast. Indexes larger than memory were not measured.

## What failed

When the target gains a tenant during the copy, the indexes are needed at once. The first
version built them concurrently with the copy. Its swap never got the table's lock between the
chunks, and `CREATE INDEX CONCURRENTLY` deadlocked with the mover's `ANALYZE`. Now the session
ends, and the next one builds before it copies.

## Limits

- A tenant that is created on the target during a build cannot write to that table until the build ends.
- `cell remove --force` of an unreachable cell leaves the placeholders. Their definitions contain `cellshift deferred index`.
