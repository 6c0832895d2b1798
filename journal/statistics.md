# Query plans after a move

## Problem

A move kept the rows and lost the plans. The mover analyzed only the key and tenant columns, at a statistics target of 25, to make verification cheap. That replaced the
residents' 90 most common tenants with 25, and a resident's query went from 16 to 15,453 pages. The tenant's other columns had no statistics until an autoanalyze, which a tenant below a tenth of the table never causes.

## Statistics

| Option | Outcome |
|---|---|
| Copy the source's statistics | Not built. They describe the source's neighbours, and only PostgreSQL 18 can import them. |
| Analyze every table before the cutover | Not built. A tenant with 50 rows in each of 400 large tables would pay for 400 samples of 30,000 rows. |
| Analyze the tables whose `n_mod_since_analyze` is high | Not built alone. It counts the residents' writes, a crash resets it, and a partitioned table has none. It only skips a table that something else has analyzed. |
| **Analyze a table whose statistics the tenant's rows change, after its last chunk or else before the cutover** | Chosen. |

The limits are reasoned, not tuned. An analysis may sample ten rows for each of the tenant's. Below a thousandth of the table, the tenant has under 30 rows in the sample. Below 200 rows, a wrong estimate reads few pages.
The analyses during the copy keep their column list, and use the cell's target. The vacuum of small tables no longer repeats an analysis.

PostgreSQL 18, an empty target, seven columns, `--unthrottled`, the whole cluster on two cores of a machine at a load average above 100. Three alternating runs; the times of the moves are mostly noise.

| Tables × rows | Analyses, before and after | Their time in ms, before | After | The move in s, before | After |
|---|---|---|---|---|---|
| 1 × 600,000 | 2 and 2 | 202 to 286 | 366 to 843 | 5.1 to 7.4 | 5.8 to 7.2 |
| 10 × 5,000 | 0 and 10 | 0 | 482 to 591 | 1.4 to 1.8 | 1.8 to 2.1 |
| 100 × 5,000 | 100 and 100 | 6,112 to 8,979 | 4,973 to 6,404 | 5.3 to 6.4 | 5.5 to 6.3 |
| 100 × 50 | 0 and 0 | 0 | 0 | 1.5 to 2.3 | 1.4 to 2.2 |

A cold table was not measured. Its analysis reads up to 30,000 random pages in one stream, without pacing.

A rejected analysis was at first only logged, and the tenant arrived without statistics. Waiting without a limit would let a vacuum against wraparound, or an expression that always fails, block a move for the sake of speed alone.
So a lock delays the cutover for at most a minute, another error is followed by an analysis with a column list, which skips the indexes' expressions, and the status names what is left. The minute is reasoned, not tuned.

## Missing indexes

They are compared with the other definitions, which already know how to compare expressions across versions. Two things needed care. An index that a move has deferred has a marked predicate, and counts as present.
And the end of `CREATE INDEX CONCURRENTLY` changes no row that the catalog's digest reads, so the cached comparison also depends on the set of invalid indexes.

## Physical order

Concurrent chunks interleave in the heap, so every range of a BRIN index covers much of the table. A table with a BRIN or clustered index now has one chunk in flight. Other tables use the remaining streams.

One table of 400,000 rows with ascending keys, four streams, the same machine, three alternating runs. The query reads 49 pages on the source.

| | Pages on the target | Until `ready`, s |
|---|---|---|
| Concurrent chunks | 3,753 to 7,209 | 2.9 to 3.6 |
| One chunk at a time | 41 | 3.0 to 4.3 |

On idle cores the loss of speed is probably larger, up to the number of streams for a tenant that is one such table.

This keeps the order only if the key follows it. With random keys each chunk has rows of every time, and the query reads 361 pages, in proportion to the number of chunks. That needs chunks in physical order.
