# Sharing the fence's plans among tables

## Problem

Autovacuum on 400 tables still stalled every client for up to 800 ms ([fence-cost.md](fence-cost.md#cached-plans-and-autovacuum)), because each
invalidation visits every cached plan. After a cutover, each session also compiled a long trigger function for each table.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One trigger function for equal tables | PL/pgSQL compiles per trigger: `trigOid` is part of the key in `funccache.h`. |
| Shared functions that take the row | They are compiled per row type. This remains for columns with an application's type or a collation, since a parameter would prevent DROP TYPE. |
| One static function that takes the owner and the key as text | An active tenant would pay for formatting its key, and a parent's lookup would still be planned per table. |
| **Generated functions that take single columns, and are named by the hash of their source** | Chosen. Equal rules share a function without any comparison of rules. |

The trigger has one expression. The former body is a separate function, compiled when a write needs it. Waiting for a freeze and
refusing a write are in the shared code, because every table meets both in a cutover.

## Result

`go run ./bench/fence -foreign-tenants 91000`, 8 cores, three alternating runs. Plans per further table after an insert, an update and a delete,
without those of foreign keys. The latency is that of an exporting tenant's first insert into a further table.

| Table | Plans before: active, exporting, exporting with an import | After, in all cases | First insert before, µs | After | No fence |
|---|---|---|---|---|---|
| Column rule | 1, 2, 2 | 1 | 939, 1,224, 1,679 | 877, 738, 588 | 490, 630, 504 |
| Parent rule | 5, 7, 7 | 1 | 1,411, 1,474, 1,280 | 643, 730, 746 | 698, 742, 589 |
| Column rule, children | 10, 23, 26 | 4 | 2,009, 2,473, 2,692 | 870, 828, 1,049 | 619, 774, 515 |
| Parent rule, children | 11, 22, 25 | 4 | 1,815, 2,207, 1,964 | 1,158, 1,139, 830 | 885, 894, 638 |

A table with children keeps its own search for a successor and its own key hashes. A session's very first write did not change: 5 to 24 ms.

## Traps

- The first draft let a column rule accept an update by the filter alone, also in a table with fallback descendants. The fence's tests passed,
  and `TestRandomSchemaMatchesOracle` lost a row. `TestLogHasNeighboursParentOfRowThatFallsBack` now has those updates.
- `parent.column` is not a qualified name: after a rename PostgreSQL reads it as `column(parent)`, and searches the caller's `search_path`.
  The lookup without a SET clause therefore uses bare column names, which is unambiguous only for a single link.
- Two migrations that create the same function would wait for each other, so the event trigger creates functions per table. The next reconciliation merges them.
