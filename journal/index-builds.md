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

## A backup of the target

`pg_dump` holds a share lock on every table until it ends. A plain `CREATE INDEX` does not conflict with it, but the swap's `DROP INDEX` does, so the move retried for as long as the dump ran.

| Option | Result |
|---|---|
| Rename both indexes, which needs no exclusive lock, and drop the placeholder later | Rejected on paper. The dump prints each index from the current catalog, so it would have the placeholder under its retired name and lack the index. |
| `DROP INDEX CONCURRENTLY`, then rename | Rejected on paper. It waits for the dump too, and a crash between the two loses the name. |
| **Postpone the swap, and let the coordinator finish it** | Chosen. Queries use the replacement under any name, and the catalog remains the only record. |

A migration that has queued behind the dump runs before the swap, and can give the placeholder a new OID. So the coordinator builds such an index again, and drops the old replacement only afterwards.
The first version also counted a built placeholder as finished, so that a mover that had died before its swaps reported `ready` with both indexes; an existing test found that.

## Unique indexes, and cells with residents: not built

One session loads 600,000 rows and then builds the indexes that are not in place. Its CPU-seconds, in three alternating runs on a loaded machine:

| In place during the load | CPU-seconds | Against plain `COPY` |
|---|---|---|
| All five: the key, the tenant's lookup, a random unique one, two of references | 7.8; 8.8; 8.1 | 1 |
| The three unique ones, as today | 4.6; 5.5; 5.4 | 1.5 |
| The key and the lookup, which the rounds need | 3.0; 3.6; 3.3 | 2.5 |
| None | 2.6; 2.7; 2.6 | 3.1 |

So twice the speed needs the random unique index, and that is for the load alone. No design was found that leaves every other tenant unaffected:

| Option | Obstacle |
|---|---|
| A unique placeholder without rows | A tenant that is created on the cell can insert duplicates. |
| A placeholder for all other tenants' rows | The best one. It enforces their uniqueness, but their `ON CONFLICT` fails until the build ends, also while the mover is down. A constraint cannot be partial, and a parent rule has no column for the predicate. |
| Either one | Chunks have different snapshots, so the copy can hold duplicates until a complete round. A build for a new tenant, or in `cell remove`, has no rounds. Both swaps also change the catalog, and restart the job. |
| A predicate that calls a falsely immutable function, true outside the mover's sessions | A valid index that lacks rows, like a cleared `indisready` |
| The tenant's own partition | Its indexes cannot be dropped while it is attached, and the fence and the rounds need it attached. |
| Non-unique indexes of an empty table among residents | An empty table can still be searched, by a foreign key's check too. Each such search would read the whole import, and no counter tells it from the mover's. |

`bench/move empty` measures the whole move. With `-tables 40 -size 600MB -unthrottled -streams 6`, in single runs on four cores of a machine at a load average near 100:

| Target | Cellshift, s | `hybrid-6`, s | Both cells' CPU-seconds | `hybrid`'s |
|---|---|---|---|---|
| Empty | 18.2 | 7.0 | 47 | 20 |
| With residents, as in `basic` | 18.9 | 8.5 | 50 | 25 |

**The goals of half and of 1.15 times `hybrid`'s time are missed** where cores are scarce. The deferral hardly shows, and the source's work alone, 16.5 CPU-seconds, is most of `hybrid`'s total.
