# Capture by key, or by row image

## Problem

A move needs the tenant's changes. Key capture was chosen before any measurement, because it has:

- no replica identity or publication DDL, and so no way to break the neighbours' updates;
- one idempotent data path for copy, apply and repair;
- no markers for unchanged TOAST values, and a tiny spool;
- no neighbour data that leaves the source.

Its cost was unknown: a log message per change, a source read per key, and a rewrite of the whole row.

## Options

- `keys`: the product's fence, reader and applier. The applier also reads each row back.
- `images`: binary pgoutput rows of all tenants, filtered and coalesced in the client, and applied with one
  `DELETE`, `UPDATE` and `INSERT` on each of 8 connections.
- `filtered`: the same with a row filter in the publication.

The prototype (`bench/alternatives/images.go`) is a best case. Every table has the tenant column
in its replica identity, which a parent rule cannot have. It has a fixed schema, unbounded memory,
no read-back, no handling of unique conflicts, and writers that do not take the cutover's lock.

## Measurement

`go run ./bench/alternatives capture`: 40,000 tenant rows in 4 tables, and the same seeded backlog
for each method. A transaction changes two rows: 90% Zipf updates of an integer, 6% inserts, 4% deletes.
`15%` is 120,000 transactions whose 36,000 tenant changes coalesce to 10,300 rows. `hot` is 60,000
tenant transactions that coalesce to 9,352 rows. A narrow row has 192 bytes of text, and a TOAST row
4 kB. PostgreSQL 18, 32 cores, loopback. Three alternating runs; each compares all tables.
Apply and total rates count the tenant's changes before coalescing. The apply step lasts only 0.06
to 0.3 s and includes connecting, so its rate is rough.

| Narrow, 15% | `keys` | `images` | `filtered` |
|---|---|---|---|
| Decode, 1,000 transactions/s | 112, 141, 152 | 72, 80, 34 | 140, 139, 151 |
| Apply, 1,000 changes/s | 247, 334, 356 | 377, 488, 534 | 434, 576, 519 |
| **Total, 1,000 changes/s** | 29.6, 37.5, 40.4 | 20.5, 22.9, 10.0 | 38.2, 38.9, 41.7 |
| Walsender CPU, s | 1.03, 0.81, 0.76 | 1.65, 1.48, 3.52 | 0.83, 0.84, 0.77 |
| Writers' CPU, s | 15.4, 13.0, 11.8 | 12.3, 10.4, 9.8 | 10.4, 10.2, 9.9 |
| Source WAL, MB | 102 | 99 | 99 |
| Source blocks read | 9,600 | 340 | 340 |
| Target WAL, MB | 6.5 | 4.5 | 4.5 |

| Narrow, hot | `keys` | `images` | `filtered` |
|---|---|---|---|
| Decode | 79, 75, 78 | 34, 34, 33 | 76, 74, 73 |
| Apply | 1,506, 1,509, 1,813 | 2,123, 2,124, 2,046 | 2,020, 2,126, 2,112 |
| **Total** | 143, 137, 144 | 65, 65, 64 | 141, 139, 137 |
| Walsender CPU, s | 0.71, 0.75, 0.73 | 1.75, 1.76, 1.79 | 0.77, 0.78, 0.80 |
| Writers' CPU, s | 11.7, 12.5, 11.0 | 5.8, 6.0, 5.2 | 6.2, 6.4, 5.5 |
| Source WAL, MB | 57 | 48 | 48 |
| Source blocks read | 9,300 | 330 | 340 |
| Target WAL, MB | 4.1 | 3.6 | 3.6 |

| TOAST, 15% | `keys` | `images` |
|---|---|---|
| Decode | 109, 114, 110 | 34, 31, 35 |
| Apply | 113, 119, 154 | 390, 361, 414 |
| **Total** | 25.4, 26.5, 27.2 | 9.9, 9.0, 10.3 |
| Walsender CPU, s | 1.06, 1.02, 1.05 | 3.54, 3.88, 3.38 |
| Writers' CPU, s | 17.6, 13.3, 14.3 | 11.8, 12.1, 12.0 |
| Source WAL, MB | 139 | 137 |
| Source blocks read | 40,000 | 370 |
| Target WAL, MB | 49.3 | 9.6 |

Not measured on a quiet machine: `filtered` in that case, and the case `toast-hot` (`-cases toast`
runs both). Expect `filtered` to win them, since it should decode like keys and apply like images.

Volumes differ by under 1% between runs. In `hot`, `images` and `filtered` send the same rows, and
their difference is unexplained. A guess is that the client's pause after a short read stops
batching at some rates, which would also explain the 34 in the first table.

## Conclusion

Keys stay. Decoding dominates the catch-up, and keys decode about as fast as filtered images, which
tables with parent rules cannot use, and faster than unfiltered ones. Images win in two respects:

- **Untouched TOAST values.** Keys rewrite them, so they apply about three times slower and write five
  times the target WAL at 4 kB, and more for larger values. An `UPDATE` of only the changed
  columns would remove the target's part of that cost.
- **The moving tenant's writers.** With keys they use twice the CPU in `hot`, a loop inside the server.
  That includes the cutover's lock, which images would need too.

## What failed

The benchmark's ninth run hung, which is why those figures are missing. Each run dropped its database and left eight replication origins,
which belong to the server. It now drops them first.

## Forged messages

Any role may call `pg_logical_emit_message`. A test that emits about 40 malformed messages stopped a move for ever: a kind above 0x7f was spooled as
two bytes, which no round could read back. A tenant name that is not valid text reached a query of the reader, which every move of the cell shares.

A secret in each message was considered and not built. The triggers would have to read it on every write or hold it in a cached plan, which
`debug_print_plan` shows to any role, and a wrong secret would drop real changes silently. A message carries no data and only asks for the
tenant's rows to be copied again, so it is enough to ignore what cannot be parsed. A marker has a random value that only the WAL shows.
An invalid key makes its table be verified again, so a role that keeps forging such keys can delay a cutover, as it can with DDL.

## Creating the slot

In a DO block, creation failed on a busy PostgreSQL 18 with "relcache reference is not owned by resource owner". The guess was that decoding a
concurrent transaction's DDL changes the resource owner while the block's query has `pg_database` open. A test with overlapping transactions and DDL
gave that error in 0.2 s, and passes on 15 and 18 with a top-level statement that reads no table. The block had existed to hold a lock
that a paused client could not keep. The slot's name already excludes a second creator, who now polls.
