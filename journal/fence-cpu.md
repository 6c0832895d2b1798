# The write fence's CPU time

[fence-export-generation.md](fence-export-generation.md) continues this.

## Problem

[fence-cost.md](fence-cost.md) measured latency, which the commit's flush hides. The goals are ratios of the primary's CPU time per write transaction to that
of an unfenced server: 1.15 without a move, 1.15 for a neighbour, 1.40 for the moving tenant, and 2 for a bulk statement.

**The goals for a neighbour and for the moving tenant are missed, and so is COPY into a parent table during an import.**

## Measuring

`bench/fence` was rewritten for this. Its four write scripts change 2.5 rows each; 1.5 of those have a parent rule, with 3.25 index lookups in all.

The machine was shared, and the unfenced server alone took from 334 to 1,608 µs per transaction in runs of a few seconds. Such ratios could not rank two builds.
So changes were judged by instructions: callgrind on `postgres --single`, PostgreSQL 18, the scripts as prepared statements, 500 transactions minus 100.
That omits the kernel, the read guard and the mover, and ran as a superuser, whose function calls skip the privilege check.

| Thousand instructions per transaction | Before (9b8e172) | Now |
|---|---|---|
| Unfenced | 455 | 455 |
| An empty SECURITY DEFINER trigger | | 479 |
| No move | 680 | 502 |
| A neighbour of an export | 680 | 659 |
| A neighbour, if the cell also has or expects an import | 789 | 709 |
| The moving tenant, without an import | 978 | 836; 874 since it also records unguarded writes |

Instructions understate the cost. In a profile of 8 clients through the router, a neighbour's backends had as many kernel samples as the unfenced ones (2,199 and 2,223),
and 2.4 times the user samples, for about 1.6 times the instructions. The top symbols were `hash_search_with_hash_value` and `SearchCatCacheInternal`: after each
wait for the client the caches are cold, and the fence touches memory that the statement does not. That run took 1.77 to 2.18 times the CPU, read guard included.

## The limit

| Part of a neighbour's 204,000 added instructions | Thousands |
|---|---|
| Firing 2.5 empty triggers | 24 |
| 1.5 queries with 3.25 index scans | 76 |
| Building and checking expression states, which PL/pgSQL does again in each transaction | 68 |
| Calls, subtransactions, locks, the filter | 36 |

A fence that looks up parents cannot go below the first two rows: 1.22 times the instructions. In the profiled run they took about 115 µs and, by estimate, 30 µs, of an unfenced 600,
which is 1.24. So 1.15 needs a write without a lookup. The moving tenant adds a query of its state for each row (65), before its messages and the mover's reads.

## What each change gained

| Change | Thousand instructions |
|---|---|
| No lookup while no row is fenced | 659 to 502 without a move |
| One expression per table, chains without `SET search_path`, `admit_row` without it, the timeline as a constant | 680 to 674 for a neighbour, with the new test for bulk statements; 978 to 897 moving |
| No NULL test for NOT NULL columns, no second comparison, the field separator as a constant | 674 to 659; 897 to 836 moving |
| A key lock instead of the probe | An import's part: 109 to 70 |
| Hashing a key once, and calling `reserve_key` directly | 70 to 64, then to 50 |

### No lookup while no row is fenced

If foreign keys lead from a row to the root table, its tenant has a root row. So the flag `has_fenced_rows` needs only the root table: it is false if no
tenant moves and no filtered tenant has a root row. The trigger then compares its own name and returns. fence-cost.md had named two obstacles.

- *An import does not wait for writers with the old flag.* It now waits for the open writers of these tables too.
- *A sign-up can commit after its key is registered as foreign.* The check at commit refuses nearly all. For the rest, the controller registers the key
  again once it has waited for committing sign-ups, which sets the flag. Until then, the duplicate's children can be written.

Scanning the top tables instead of requiring a foreign key to the root was rejected: it would run for each sign-up in the fleet. A dropped foreign key regenerates
the trigger, so the shortcut needs the event triggers. Only an installation used to clear a flag, so `has_import` stayed true after an activation; the monitor now does it.

### The cache of owners

100,000 rows over 2,000 parents, as times the unfenced duration, for one to four parents. "Before" is one run with adjacent equal parents. "Now" has the medians of three with
`-interleave`, where single runs ranged from 0.9 to 1.7 without a move, and from 1.3 to 3.2 for a neighbour.

| | COPY | UPDATE |
|---|---|---|
| Before | 2.3, 2.3, 3.2, 4.0 | 2.2, 3.1, 4.0, 4.7 |
| No move | 1.0, 1.3, 1.2, 1.2 | 1.2, 1.5, 1.0, 1.0 |
| A neighbour of a moving tenant | 1.7, 1.8, 1.9, 1.5 | 1.5, 1.4, 2.1, 1.7 |
| A neighbour of an old copy, one run | 13.5, 12.6, 12.0, 1.5 | 1.9, 1.6, 1.9, 1.9 |

| Option | Why not |
|---|---|
| Statement triggers with transition tables | They miss new partitions and subscriptions, and cost each one-row statement a tuple store. |
| The last parent only | An UPDATE visits rows in heap order, in which parents alternate. |
| A setting with the owner, cleared when a parent changes | A client can set it, and every path that changes a parent must remember to clear it. |
| A sequence's `currval` as private state | It ignores rollbacks, and holds one value. |
| A secret in a table or sequence | Roles that can dump the database can read it. |
| **Tokens in settings: SHA-256 over a secret, the row's xmin, xmax and cmin, and the parent key** | Chosen. None of the others was built. |

A token is valid for one command, whose triggers all fire after its last change, so nothing needs invalidation. The secret is a constant of the plan, and NULL
under `debug_print_plan`. The statistics counters tell a bulk statement from a single row; the clock was rejected because load would select the path.

### Reserving keys

The probe of [key-claims.md](key-claims.md) takes 85 to 120 µs per row. It is needed only to see a mover's uncommitted claim. So a mover now announces its claims with one
shared lock. If that is free, a neighbour locks the key and reads the committed claims, and the mover waits for each key's lock without keeping it.
The lock table bounds this to 32 keys per transaction. While an import is only expected, a bulk statement takes one lock for all keys.

During a real import it still probes, which is the 12 times above. One lock there would stop the rounds, and a revert, for as long as a neighbour's transaction stays open.

## Not built

- A cache across transactions. It needs an invalidation in every session when a parent passes to a moving tenant, and the router resets settings at a hand-over.
- A list of the tenants with fenced rows instead of the Bloom filter, for tables that reach the root. It would save 7 function nodes, by estimate 3% of a neighbour's transaction.
- Reading an exporting tenant's state once per transaction. A token costs about half of that query, and a forced seal would go unnoticed until the transaction ends.
