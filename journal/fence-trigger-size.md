# A smaller trigger, and one copy of its rule

This continues [fence-export-generation.md](fence-export-generation.md). [key-zones.md](key-zones.md) is part of the same work.

## Problem

A neighbour's writes took 1.53 times the unfenced CPU time, for a goal of 1.45, and the moving tenant had twice the instructions. Its bulk statements took 4 to 7 times as long.
On 400 tables, 900 backends had over 45 GB, of which the fence's share was unknown. The rule for a write existed three times.

## What each change gained

Callgrind, as in `bench/fence -scenario instructions`, on one copy of a cell whose functions were replaced: 140 transactions minus 40. The machine has no hardware counters.
The unfenced server takes 463 to 465. The bulk column is one row of an INSERT into a table with children, three parents from its tenant, which takes 60 unfenced.

| Thousand instructions | No move | Neighbour | Moving | Bulk: neighbour, moving |
|---|---|---|---|---|
| Before | 531 | 779 | 933 | 103, 217 |
| Key zones | | 748 | 899 | |
| Replica role and old snapshots in a later statement; no array or loop for a message | 524 | 728 | 853 | 102, 211 |
| That statement and the bulk path in a function of their own | 523 | 727 | 853 | 107 |
| The moving tenant's parents in the cache of owners | | | | 107, 151 |
| The table's OID as a constant of the message, and no array for one key column | 524 | 728 | 842 | 107, 149 |

The bulk figures before are from a source that only expects an import, where one lock already reserved all keys. Under REPEATABLE READ a neighbour went from 915 to 826, and the moving tenant from 1,147 to 1,020.

Replica role now costs a write one comparison of the trigger's name. An argument on the replica trigger would make that a NULL test, but an upgrade would have to replace the triggers, and a
migration in between could generate a function that takes replica role for the ordinary one.

## CPU time

`bench/fence` with both builds side by side, alternating in each round, on an idle 32-core machine. Medians as a multiple of the unfenced CPU time: before (92b1775), and after (5ed6d7e), which also has a changed read guard.
Writes have three rounds, and the mixed load five or seven. [figures.md](figures.md#what-it-costs-a-cell) describes the applications.

| | Goal | pgbench | pgx, 400 tables | ActiveRecord |
|---|---|---|---|---|
| Writes, no move | 1.2 | 1.26, 1.30 | 1.24, 1.31 | 1.12, 1.08 |
| Writes, a neighbour | 1.45 | 1.55, 1.32 | 1.64, 1.62 | 1.37, 1.45 |
| Writes, a neighbour of an old copy | 1.45 | 1.68, 1.47 | 1.55, 1.57 | 1.27, 1.29 |
| Writes, moving | 1.7 | 2.03, 1.84 | 1.84, 1.67 | 1.46, 1.46 |
| 10 reads per write, no move | 1.08 | 1.15, 1.10 | 1.24, 1.27 | 1.14, 1.13 |
| The same, a neighbour | 1.15 | 1.22, 1.13 | 1.39, 1.33 | 1.23, 1.13 |
| The same, moving | 1.25 | 1.33, 1.27 | 1.39, 1.34 | 1.26, 1.20 |

**No goal is met on all three applications.** Single rounds differ by up to 0.4. The builds' ranges are disjoint only for the moving tenant's writes under pgbench and pgx; the other differences, in both directions, are within them.

The bulk goals are missed too. A neighbour's COPY into a parent table beside an old copy takes 2.2 to 2.5 times as long, where the reservations had cost 14. The moving tenant's COPY takes 3.5 to 4.1, and its UPDATE 2.9 to 3.5.
The old build's bulk statements were not timed beside them. A neighbour's COPY before the import begins took 2.0 to 2.7, and 1.7 to 2.1 in an earlier run on another machine; its instructions have risen by 4%.
Of such a row's 47 thousand added instructions, by estimate, firing the trigger takes 11, the zone 14, the token 12 and the second function 5. Checking the zone's generation once per command would be the next step.

## The limit

A function node costs about 1,850 instructions per transaction, half of them its privilege check, and any step of an expression about 320.

| A neighbour's 263 thousand added instructions | Thousands |
|---|---|
| Firing 2.5 triggers | 35 |
| 1.5 queries with 3.25 index scans | 85 |
| Initializing 33 function nodes and 152 steps | 110 |
| 4 calls, 1.5 subtransactions, and evaluation | 33 |

A fence that looks parents up cannot go below the first two rows, which is 1.26 times. In a profile on a loaded machine, the backends had equal kernel time, and 2.6 times the user time for 1.55 times the instructions.
`hash_search_with_hash_value` and `SearchCatCacheInternal` led again, followed by the creation of memory contexts. The mover's reads were about 0.1 of the moving tenant's ratio.

These were measured by patching the generated functions, and not kept:

| Attempt | Gain, thousands | Why not |
|---|---|---|
| The filter's second half in a statement of its own | 8 for a neighbour; the moving tenant loses 1.5 | 1%, and less with many foreign tenants |
| No handler around the lookup | 4 | An ancestor's migration would fail writes. I had guessed 12. |
| No test for bulk statements | 13 | An upper bound |
| No checks of keys for INSERT and DELETE | 35 | An upper bound. By estimate, a fifth is attainable by moving the zone into the shared function. |
| No link values; no test for an unguarded writer | 13; 10, both for the moving tenant | Upper bounds |
| An inlined function for the trigger's name | 0, and no memory | |

An exact list of the tenants with rows would replace the filter's 8 nodes by one. It trusts the foreign keys to the root also during a move, which weakens the fence, and tables without them would need a second shared function.

## Memory

PL/pgSQL keeps every token of a function's source in the function's memory context, whose blocks double. An empty trigger function uses 8.3 of 16 KB. The fence's used 15 to 31, and so had 32 or 64. Most of
that was the bulk path, which few sessions run. It is now a function that a declined write calls, and a trigger uses 14 to 15 KB, or 17 for a table with children. A bulk row pays 5 thousand instructions for the call.

| MB of a backend that has written 400 tables | Unfenced | Before: no move, a move | After |
|---|---|---|---|
| The schema of `bench/move`, resident private memory, only UPDATE and no prepared statements | 20.2 | 43.9, 46.0 | 37.6, 38.9 |
| `bench/fence -scenario session`, memory contexts | 25.8 | 67.6, 98.1 | 58.1, 88.6 |

So the fence had 26 MB of the [stand-in's](stand-in.md) backends of about 70, and now has 19: for 900 backends, 23 and 17 GB. Of a table's 47 KB, the compiled function has 16, which an empty one has too, the expression 17 to 25, and the catalog caches the rest.
The number of cached plans is unchanged, at one per table.

Not built: an inlined SQL function for the whole expression, which by estimate saves 8 to 32 KB per table and costs 1% of the instructions; and using the children's lookup as a parent's search for a successor, which has 37 KB.

## The moving tenant's bulk statements

The [cache of owners](fence-cpu.md#the-cache-of-owners) could only say "accepted by the filter". A second token, SHA-256 over the first and a tenant, now says "this tenant's", for the tenant in one setting. The client never sees the first token
of such a parent, so it cannot compute the second. Putting the tenant into the first hash would save that one, but would cost each of a neighbour's rows a lookup of the setting.

## One copy of the rule

| Copy | Now |
|---|---|
| The generated general path | `render_write_rule`, the only statement of the rule |
| `guard_unbound_change`, for SQL that no longer matches the catalog | The same template, rendered at installation with a definition whose every expression is a call of `evaluate_template` |
| The shortcut | Stays. It accepts the writes that change no owner, key or link, and declines the others. Deleting it would give every table the general path's plans. |

The unbound copy had drifted: it passed a cardinality violation on, where the other raised a serialization failure.
