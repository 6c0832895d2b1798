# The order of copy and verification

## Problem

At 8 streams a 2 GB move took 16.3 s against `hybrid`'s 13.7, and nothing was known about a tenant that exceeds the target's memory.

## The limit

`bench/move basic -unthrottled -streams 8 -native-schema`, with 300 + 100 + 100 writes/s, on 12 cores of a shared virtual machine, data on tmpfs, without huge pages.
One run each, 2 GB, before the changes:

| | Cellshift | `hybrid` |
|---|---|---|
| Move, s | 15.3 | 10.1 |
| The target's WAL: records, GB | 12.9 million, 2.64 | 13.1 million, 2.67 |
| Samples of the target's COPY: running, waiting for a WAL insert lock | 67%, 27% | 71%, 22% |

Both do the same inserts, at about 13 µs of the target's CPU per row, and all 8 streams were busy from the first chunk to the last. So with verification inside
the same 8 streams, the limit is `hybrid`'s time plus verification (7 of 106 stream-seconds), preflight (1.3 to 1.6 s) and the gates. Equality needs a cheaper insert than plain COPY's, and none was found.
The one lever is contention: on these cores `hybrid-6` took 5.5 s for 1 GB and `hybrid-8` 6.2 (one run each), so a stream that verifies instead of writing costs little.

## Verifying each chunk soon after its copy

Verification used to wait for a table's last chunk. A chunk's first reader sets its hint bits, and with checksums that writes every page to the WAL
again if a checkpoint has passed. For a large tenant it also reads every page from disk again, on both cells.

Now a chunk is compared under the next round's snapshots, and comparisons get free streams before copies do. The target's planner must know the tenant first, or it reads all of the
tenant's rows for each chunk, so a table is analyzed after 4, 16, 64, … chunks. Forcing the primary key instead was rejected on paper: with UUID keys a range holds all tenants' rows.

`basic -size 4GB -tables 8` with `shared_buffers=512MB` and `max_wal_size=3GB`, the three builds at the same time on a loaded machine, once:

| | After each table | After each chunk | Also all streams on one table |
|---|---|---|---|
| The target's WAL, MB | 8,935 | 6,165 | 6,315 |
| Index pages read into `shared_buffers` | 59,729 | 10,695 | 13,580 |
| Move, s | 45.7 | 41.3 | 51.5 |

With a checkpoint every few seconds (2 GB, `max_wal_size=1GB`) the WAL fell only from 4,573 to 4,199 MB. With everything cached (1 GB, 12 reserved cores), copy and verification took
6.2 s in one run, against 9.3 and 6.6 s before and `hybrid`'s 6.2 for its whole move. The move took 7.6 s.

**The first version lost writes.** A round applied the keys of chunks in the state "copied", and until then no chunk of an unfinished table had been in a later state. The benchmark's history
check found it. The ledger could not, because dropping a key is what a round does for a pending chunk. `TestChunksThatAreVerifiedDuringTheirTablesCopyFollowChanges` fails without the fix.

## Chunk order

An index whose keys arrive in random order costs a page read for each row once it does not fit in the cache, so the number of tables in progress matters.
Index pages read for 2 GB with `shared_buffers=64MB`:

| All tables interleaved (`hybrid`) | Three streams per table | All streams on one table |
|---|---|---|
| 364,483 | 118,780; 122,365; 124,675 | 44,938; 52,221 |

All streams on one table were built for tables beyond twice `effective_cache_size` (commit "Verify each chunk soon after its copy"), and removed by the next commit. They were 25 to 73% slower in
three pairs of runs in which a miss was served from memory, and they save reads only while the cache is between the size of one table's indexes and that of three.
It was not measured with real disk reads. Sorting the rows cannot help such an index: a chunk has far fewer rows than the index has leaves.

## Not the cause

- **Connection churn.** Eight sessions did 85% of the COPY time, so few pages were mapped twice.
- **Idle streams.** See above.

## An independent check

A second model read the states of a chunk against rounds, evictions, subtrees, standbys and restarts. It found one wrong result, in which no logged change is lost.
A parent leaves the tenant while a chunk of its children is in flight, and the new owner deletes those. The round's listing finds them on neither cell. They reach the target without a parent,
so the comparison does not see them either. The sweep would delete them, but it runs when all tables are verified. If the tenant inserts a parent with that key before, they are its rows again: 33 of them in
`TestChunksThatAreVerifiedDuringTheirTablesCopyFollowSubtrees`. The test's first version passed, because a unique violation in the same chunk made the copy start again under a new snapshot.

| Option | Verdict |
|---|---|
| Make the subtree's wait include the chunks in flight | Rejected on paper. The second listing cannot reach grandchildren once the first has deleted their parents. |
| List orphans after each round | Rejected on paper. Every update of a parent records a key, so the listing grows during a long copy. |
| List orphans once such a chunk is copied, before its comparison | Chosen. It costs nothing without transfers, except one listing after a restart. |

Two temporary tests followed the fix. In one the mover was killed between that chunk's commit and the listing. The other ran three times: about 10,000 random exchanges of unique values, transfers of parents,
changes of parent and deletions during a slow copy from a cell with a standby, with two kills of the mover while the table was partly verified. All copies were equal, and the random runs reported no repair.
