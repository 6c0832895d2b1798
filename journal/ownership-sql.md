# SQL that decides ownership

## Problem

The fence asks "who owns this row?" for one row image. The mover asks "which rows does this tenant own?" for a
table or a key range. Both answers must be equal, for chains, `any_of`, trees and cyclic data, and one SQL form
does not serve both: a per-row lookup reads the whole table to find a small tenant.

## Design

- **Per row:** nested scalar subqueries. The planner never hashes those, so 1,000 keys cost 1,000 lookups a level.
- **Scans:** the rules expand into paths, each a plain chain of joins. Several paths form a UNION ALL, and the key
  range is repeated in each branch. The planner then starts from the tenant or from the range, by cost.
- **Trees and cycles:** upwards, a generated PL/pgSQL depth-first search with an explicit stack and a visited set.
  Downwards, a recursive query lists candidates, and only those with a competing alternative are checked by the function.

Rejected by reasoning, not built:

| Option | Why not |
|---|---|
| `EXISTS (...) OR column = key` for `any_of` | Subqueries under OR do not become joins, so a small tenant scans the table. |
| The union without the range inside | Inequalities do not propagate through a join, so every range reads the whole tenant. |
| A recursive function | `max_stack_depth` would fail application writes on a deep list. The test has a depth of 3,000. |
| An inline recursive query per row | A polymorphic table would initialize one for each path in every trigger call. |

## Measurements

PostgreSQL 15, one process, data in memory, best of two runs, on a machine that was busy with other work (load average
7 to 190 on 32 cores), so the times are indicative. 200,000 projects, 2 million issues, 4 million comments, 2 million
rows in each other table. The large tenant owns 12 to 15% of the rows; a range has 100,000 rows.

| Table | Small tenant | Range, large tenant | Range, root is a tree | Owner of 1,000 keys (tree) |
|---|---|---|---|---|
| issues (1 link) | 0.4 ms | 47 ms | 79 ms | 7 ms (35 ms) |
| comments (2 links) | 1.5 ms | 586 ms | 741 ms | 13 ms (34 ms) |
| labels (`any_of`) | 1.3 ms | 98 ms | 128 ms | 4 ms (13 ms) |
| child of labels | 2.9 ms | 1,014 ms | 960 ms | 12 ms (27 ms) |
| uploads (polymorphic) | 10 ms | 1,084 ms | 641 ms | 11 ms (46 ms) |

Loading the catalog is one statement: 106 to 182 ms for GitLab's 581 tables and 192 partitions, on the same machine.

## What failed

1. **The planner guesses 200 rows for a tree.** It then started from the tenant for every range: 2,408 ms for one
   range of comments, the cost of the whole tenant. The planner does evaluate a stable function to size `unnest`, so
   the members now come from `unnest(cellshift.select_array(query))`, joined to the table for its statistics. The
   estimate became exact (7,471 rows) and the range took 565 ms. The price is listing the tree twice.
2. **A semi-join fixes the join order.** With correct estimates, a range of 200 labels still read all 50,000
   projects, because the parents had to join the members first. With inner joins in the branch it reads under 2,000
   rows. `TestQueryCostFollowsSelection` counts them.
3. **A subgroup without its parent became a tenant.** `any_of: [parent, column: id]` falls through to `id` during a
   cascaded delete, so the fence would not log the row. The root's key now counts only if the row names no parent.
4. **Self-references.** The property test (per-row SQL, scan SQL and a Go oracle on random schemas) failed 1 of 2,000
   seeds: a row that is its own parent matched a detached key in the function, but not inline. Both now skip it.

A tree other than the root's can be far larger than a range, so ranges walk upwards from each row there:
1.9 s for 100,000 rows at an average depth of 2.5, whatever the tenant's size.

## Inference

The first heuristics were written before reading GitLab's columns. Against the final, model-labelled example they gave
the same rule for 426 of 581 tables, but 26 differing rules carried no warning. Most were join tables with two
mandatory parents. Marking every such choice as a guess, and preferring the first noun of a join table's name, gave
431 and left 9 unmarked. Eight of those are replication logs that reference a project and should stay on their cell.
That second figure is tuned on the same schema, and the example began as the draft.

## Moving GitLab's schema

With at most 50 writes a second and 40 subgroup transfers, the move passed the independent comparison in about 440
tables. Without pacing (several new projects a second, writes spread over all 457 tables) rounds took 2 s or more at a
load average above 100: a new project made the mover list each child table in turn. Listing 8 at a time gave 0.7 s at
best, which is still above the cutover's limit, and 1 of 3 later runs reached the flip. With a transfer in every round, no run did.

That one run left 11 rows of two tables on the source, and the purge left them too. Both tables name `ci_builds`
without a foreign key, and the generator deleted stages, which cascades to builds, so the rows probably had no owner.
The generator now deletes nothing that can cascade to a parent. No unpaced run has completed since to confirm this.
