# The cost of a small tenant

## Problem

The goal for 10 MB tenants in 400 tables is twice `hybrid`'s moves per hour. It was missed. On few cores Cellshift is bound by CPU time and `hybrid` is not.

The recipe is `bench/move throughput -unthrottled -tenants 64 -size 640MB -source-size 300MB -target-size 150MB -source-writes 200 -target-writes 100 -native-schema -long-writers 0`,
with PostgreSQL 18, data on tmpfs and no huge pages. Each tenant has 21,000 rows, in all 400 tables, and the tenants' rows are interleaved on the pages.

## The profile

A move read its rows up to five times on the source: preflight, copy, verification, the copy audit, and the search for dangling rows when its reverse job ends.
With a statement for each table, pass and cell, it sent about 4,000 statements on tables and 1,200 updates of chunk records. A checksum of a 10-row table takes 190 µs in a session that knows the table
and 700 µs in one that does not; the scan alone takes 70 and 330. About 10 sessions per move and cell are new.

## Changes

Milliseconds of statement time per move, both cells, from the servers' logs on a loaded machine, one run before (4 moves at a time) and one after (8):

| Change | Before | After |
|---|---|---|
| Moves share a fence check that has passed for the same catalog, for 10 s | 236 | under 25 |
| One statement updates a batch's chunk records, and the copy audit knows which tables are small | 360 | 241 |
| The search for dangling rows counts first, 16 tables at a time | 370 | 129 |
| A cell's jobs share the catalog check of each second | 126 | 54 |
| Small tables are hashed as text, which is quicker to plan | 1,013 | 1,044: no gain here. On 10 rows alone it is 157 µs against 193, and 448 against 720 in a new session. |
| The comparison of the cells uses the catalog's digest instead of its own | 179 | 216: a loss, kept for having one digest |
| The schema is not read again for its table sizes | not isolated | |

Together, all processes used 190 CPU-seconds for 64 moves instead of 255, in one profile each.

The three caches (a mover's schema, the comparison of two cells, the controller's installation) are now one type, `catalog.Cache`, and the fence check uses it too.
Two digests remain: the complete one, and the one that a cutover can afford.

Two other features then slowed a batch. Cutovers into one cell queued behind each other, so that the phase `ready` took 2.3 s, and each move analyzed the same tables again.
A tenant without writes now skips the queue, and small moves vacuum a target once a minute. The phase fell to 0.5 s.

## The result, and the limit

| One 8-core virtual machine | Cellshift | With pools of 12 instead of 32 | `hybrid-1` |
|---|---|---|---|
| Tenants per hour | 5,929; 5,611 | 5,937; 6,034 | 11,183; 11,276 |
| Both cells' CPU-seconds per tenant | 3.7; 3.9 | 3.5; 3.4 | 1.5; 1.6 |
| Idle CPU | 3 to 4% | 5 to 6% | 27 to 33% |

`hybrid` reads and writes each row once, which is 1.5 s of the 3.7. Twice its rate would be 6.2 moves per second, and on 8 cores that allows 1.3 s for everything.
So the goal is out of reach here even for a bare copy. At the present cost it needs about 26 cores, and a peer that does not gain from them.

Smaller pools, which keep fewer sessions cold, saved 8% of the CPU time. They were not kept, because they also cap the streams of large moves at 10.
Statements prepared for each table were rejected on paper: every session of a crowded cell would hold 1,200 plans.
The cost still follows the number of tables: an empty table takes 90 µs per pass and cell. Pooling the control connections, and one probe for the tables
in which the tenant has no row, are the next steps.

## A second profile, by counts

The same scenario with 32 tenants, 8 at a time, and the benchmark's foreign keys, from the servers' logs on a loaded machine. One move sends about 900 messages and 1.8 MB of SQL to its source, and 1,300 and 1.5 MB to its target.

| Share of both cells' statement time | |
|---|---|
| Checks of references, mostly their planning | 26% |
| `COPY`, nine tenths of it on the target | 27% |
| Checksums of the verification and the audit | 18% |
| The search for collisions | 6% |
| Digests of the catalog, by which the cached schema checks are reused | 4% |
| The fence's transitions, which a new session compiles first | 3% |

- **Control connections** now serve the cell's next job, for 2 s. In that run, the logins for them fell from 57 to 40 on each cell. The gain is no larger because the first 40 reverse jobs keep theirs.
  A connection is reused only within 2 s of a new one that has reached the same primary, since only that detects a failover whose old primary still runs.
- **The schema checks** are cached already. What remains is a fresh digest for each use, and one login per job for the server's default settings. Sharing those for a second would gain about 5%, and would let a move miss a change just before its start. Not built.
- **Skipping empty tables** was not built. This benchmark has none. A probe of each table under the pass's snapshot would cost about as much as the 90 µs of its checksum, and one statement for all tables would hold all their locks at once.
- **The target's slot** is advanced, not decoded, while no tenant of the cell exports or can return to that state; `TestIdleSlotAdvancesOnlyWhileNoTenantNeedsItsLog` has that rule. In a batch, the earlier tenants' reverse jobs need the log, so they decode the later imports.

| One 32-core virtual machine, the first recipe, alternating | 92b1775 | With these, and the reference checks in the chunks | `hybrid-1` |
|---|---|---|---|
| Tenants per hour | 9,356; 10,598; 10,589 | 11,146; 11,847; 11,815 | 11,387; 12,694; 13,982 |
| Both cells' CPU-seconds per tenant | 6.4; 5.8; 5.6 | 5.2; 5.0; 5.0 | 1.6; 1.4; 1.3 |

The gain of 12% is mostly on the source, so mostly that of the reference checks; the control connections were not timed alone. With the mover's 0.7 CPU-seconds, 32 busy cores would move 20,000 tenants an hour, which is still short of twice `hybrid`.

## A third profile, by pages

`pg_stat_statements` for four moves of about 20,000 rows, between cells of 700,000 rows in 400 tables.

| Finding | Change | By itself |
|---|---|---|
| The search for referrers used merge joins, which read every tenant's rows by index | `enable_mergejoin = off` for it | 88,681 pages to 8,046 for the largest statement |
| Preflight's sample of the references was the whole tenant, seconds before the chunks' check | A small tenant of a wide schema omits it, and fails at a violation instead of waiting | 540 filter statements to 266 |
| Each name compiled a regular expression for each pattern of the tenancy file | A plain comparison | Not isolated |

| One 32-core virtual machine, 64 tenants, alternating | Before | After | `hybrid-1` |
|---|---|---|---|
| Tenants per hour | 8,227; 9,506; 9,208 | 10,777; 10,679; 10,571 | 13,320; 14,581; 13,356 |
| The source's CPU-seconds per tenant | 3.9; 3.5; 3.5 | 2.4; 2.5; 2.5 | 0.7 |
| The target's | 3.1; 2.6; 2.6 | 2.5; 2.6; 2.6 | 0.7 |

The two commits also differ in the router's guard and in compressed WAL. **The goal is still missed, at 0.8 times `hybrid`.** With warm sessions the rest is flat: the catalog's digests are 12% of the statement time, the two comparisons 11%,
the sequences' preparation 7%, and the copy 20%. An idle reverse job takes about 0.05 cores in all.

Not built: sharing a preparation of the sequences with a move that starts later, which would miss explicit IDs that were inserted just before that move.
A wrong guess was that the checksums' planning is expensive. It is 0.2 ms for a table that the session knows, and about 1 ms otherwise, so only a short batch pays for it.
