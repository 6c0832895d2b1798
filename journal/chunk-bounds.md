# What bounds a chunk

## Problem

A chunk was a key range with a row count, from the table's average row size. That failed in four ways:

- A table without a unique key was one chunk, so a killed mover kept nothing of it.
- So was a tenant with few large rows among a neighbour's small ones.
- A range of the key spans all partitions. With 3,000 partitions and three indexes, each stream took 12,000 of the server's 21,000
  locks. The copy never ended, and 11 of a neighbour's 688 queries failed with "out of shared memory".
- Each range of a random key read most of the table.

## Bytes

The sample now weighs each row, without reading TOAST values. It still misses large rows that share a few heap pages, and the last range grows with the table.

| Option | Verdict |
|---|---|
| Weigh every row while planning | One unthrottled statement over the whole heap. Not built. |
| Weigh each chunk before its copy | One more scan of every chunk. Not built. |
| Abort a chunk at four times its size | Compressed `jsonb` is that much larger on the wire, so every chunk would be copied twice. Not built. |
| At four times its size, weigh the chunk on another connection, and abort only if it divides | Chosen. It costs nothing in the usual case. |

A split appends records, so that no chunk in flight changes its index. A restart orders the records by their bounds.

A multiset is divided by one column of its logged key. A round can then tell a key's chunk, and the rows that it replaces together are in one chunk.
For 200 MB without a key at 8 MB/s, the longest snapshot was 2 s, and a killed mover kept 142 of the 151 MB that it had sent.

## Partitions

Naming the leaf fails as soon as the cells' layouts differ, or a partition is created during the copy. A chunk instead has a range of the partition
column, which is correct under any layout, and which each cell's planner prunes. Ranges of 64 locks make 188 chunks of 3,000 partitions, not 3,000.
Rounds add the partition values of their keys as constants. `ANALYZE` names the changed leaves, since that of the root locks all.

With the same table the move was ready in 20 s, with no lock error. Polling `pg_locks` through a move, a bulk update under reverse replication, the audit and the purge
found sessions with over 1,100 locks only in preflight, which runs them one at a time.

## Reads

One run each, on PostgreSQL 18. These are counts, which the machine's load does not affect.

| | Before | After |
|---|---|---|
| Target's rows read to verify 500,000 below two parents of one chunk | 3,981,964 | 600,025 |
| Reads of each page of a 1.1 GB table with UUID keys and a tenant of 15% | 15.3 | 5.3 |

The first gain is from analyzing a parent of one chunk. That is done only if a descendant has several, so a small tenant pays nothing.

The second is from merging up to eight ranges when the planner says that each reads most of the table. **It does not scale.** Once a table has more chunks than
rows per page, each row costs a page read under any key range. Only chunks of heap pages read it once, and they need three things that were not built:

1. A round cannot tell a key's chunk. It must apply every key, after the chunks that were in flight at its change, and a chunk must skip rows newer than the copy's start.
2. The cells' pages differ, so a comparison needs two passes: the source's pages looked up on the target, and the reverse.
3. The audit and a revert need such ranges of the other cell.

### The planner cannot tell a scattered key

In a profile of a 700 MB move, three chunks of the largest table each took 6 s of a copy of 8.6 s. Its key was a sequence, but the table had been loaded in parallel, so the key's correlation was low and
the planner priced each range as a scan. The merge now samples 256 pages, and counts those that have a row of one range. It also leaves a table that fits in half of `shared_buffers`, and merges down to two ranges instead of four.

Reads from outside `shared_buffers`, per page of a table with UUID keys, a tenant of 15% and no index on the tenant column, for the copy and the verification together. One run each.

| Table | Before | After |
|---|---|---|
| 1.1 GB | 4.3, and 5.9 in another run | 3.1 |
| 2.2 GB | 6.6 | 4.2 |

**Once per purpose, which would be 2, is missed, and the figure still grows** until each row costs a page. A statement that moves 128 MB is the limit of this approach.

I worked through chunks of heap pages again, and built them only [later](physical-scan.md). The first obstacle has a solution: a chunk skips rows that are newer than the export, so only a key's first change can race with a chunk, and a round
need only defer each key until the chunks in flight at its arrival have committed. But frozen rows make the test of `xmin` inexact, and the comparison, the audit and a revert each need a second kind of range, on the other cell.

## Arrays in index conditions

A copy that was resumed by repair hung for minutes in a round of a multiset. Under a nested loop, the server sorts each `= ANY` array of an index
condition again for every key. The constants that prune partitions had the same fault, so above 256 values they are now a range.
Dropping the multiset's arrays instead moved the problem to the target, whose statistics did not know the tenant: it compared every row with every key.
Its keys are now replaced 2,000 at a time, one part after another. That costs a scan per part on a table without an index.
