# The fence's generator

## Problem

Go produced SQL text, and both Go and the server searched it. `strings.Contains(owner, "COALESCE")` chose the fast path, `LIKE '((SELECT %'` cut a
subquery into a query, `strpos` found the columns that an expression read, and `replace` bound renamed tables and columns. A change of the
resolver's spelling could silently select another path, and no test showed the generated code.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Generate everything in Go | The event trigger must regenerate a function inside a migration's transaction, without a controller. |
| Resolve structured rules wholly in PL/pgSQL | A second copy of the resolver (conditions, conversions, collations, trees, claims), which must agree with the mover's for every row. |
| Shadow the tables with CTEs, and the columns with PL/pgSQL aliases | No rewriting, but larger query trees in every session, and Go needs a second naming mode anyway. |
| **Structure for each decision, and format strings for the rest** | Chosen |

A definition has lists of owner, key and link columns, the steps of a plain parent chain, and the foreign keys that lead to the root. The server
composes the shortcut from those. Every other expression is a format string whose operands are columns, tables and constants. The server binds the
operands to the catalog and calls `format`; it never reads the string. The resolver marks placeholders with NUL, which SQL cannot contain.

The only remaining `replace` converts the definitions of format version 2, once. `internal/cell/fence/testdata/golden` has the output for 18 kinds of table.

## The parent chain without a SET clause

`alias.column` calls a function in the writer's `search_path` once the column is renamed, and a bare name resolves to a column of an outer query, which
would give a wrong tenant. So a chain of two or more used to pin `search_path`. Now each step is a subquery in FROM, where a bare name has no other meaning.

Latency of a statement with one lookup, mixed in one pgbench run, mean without the slowest fifth, on a loaded machine. Added µs:

| Three parents | Run 1 | Run 2 |
|---|---|---|
| Correlated subqueries, as before | 54 | 55 |
| Nested uncorrelated subqueries | 50 | 50 |
| The same with an exception block | 56 | 55 |
| The same with `SET search_path` | 62 | 60 |
| A join | 52 | 51 |
| One query per step | 51 | 57 |
| One parent only | 25 | 21 |

| Four parents, at a quieter time | Three runs | Memory, KB | First eight calls, ms |
|---|---|---|---|
| Nested, with subqueries in FROM (chosen) | 26, 22, 24 | 67 | 1.3 |
| Nested, plain | 24, 22, 24 | 58 | 1.1 |
| A join of subqueries | 26, 22, 25 | 99 | 4.1 |
| One query per step | 26, 24, 27 | 77 | 1.0 |

The guess that the query's shape matters was wrong: each step costs one index scan's start, however it is written.

## A backend's memory

`go run ./bench/fence -scenario session`: 400 tables in chains of four, each inserted into, updated and deleted from. MB in memory contexts, and cached plans.

| State | Unfenced | 0e62bd1 | Now |
|---|---|---|---|
| No move | 25.8, 1,001 | 110.4, 3,703 | 59.5, 1,402 |
| A neighbour of a moving tenant | | 110.4, 3,703 | 88.2, 2,017 |
| The moving tenant | | 115.5, 4,025 | 88.4, 2,028 |
| A neighbour of an old copy | | 112.0, 3,720 | 88.2, 2,017 |

Three quarters of the backend were the fence's: 85 MB, and now 34 or 62.

- The guards, the key checks and the admission are one expression, so a table has one plan.
- A delete looked for a successor with the table's whole owner chain, also without a move. It now tests existence, and only during a move.
- The check of claims had its hash seeds as literals, and so was compiled per table. With parameters, the old copy's row went from 2,325 to 2,027 plans.

Without a move, a table costs 32 KB for its compiled trigger function, about 27 for its expression, and 15 to 20 in the catalog caches. An empty trigger function
takes 16 KB, and one with only the shortest shortcut already uses 13 of those, so staying inside that block was not attempted.
