# What the fence costs a session

This continues [fence-trigger-size.md](fence-trigger-size.md).

## Problem

The [stand-in](stand-in.md) ran out of memory in its backends, and the worst stalls came from autovacuum's invalidations, each of which visits every cached plan.
The goal is 1.5 times the memory and the plans of an unfenced backend that has written 400 tables. The goals for the CPU time of writes are 1.15 without a move, 1.35 for a neighbour and 1.60 for the moving tenant.

**The memory goal is missed, and by the instructions so are the two CPU goals for a cell with a move.** The goal for plans is met if the application prepares its statements.

## Where the memory was

`pg_backend_memory_contexts`, grouped by context and source, for `bench/fence -scenario session`. Its schema is nearly the worst: three quarters of the tables have a parent, and as many have children.

| MB during a move | Before | After |
|---|---|---|
| 400 compiled trigger functions | 11.5 | 6.6 |
| Their expressions: parse tree, query tree and plan | 12.7 | 6.1 |
| 300 lookups of a parent, with their functions | 15.2 | 11.9 |
| 300 searches for a deleted row's successor | 11.4 | 0 |
| One more block of the catalog caches, mostly untouched | 8.4 | 8.4 |
| Everything | 88.6 | 61.7 |

The earlier guess that the plan is the expensive part of an expression was wrong. The parse tree was the largest, and like the query tree it keeps the branches that the planner removes.

## What each change gained

| Change | MB: no move, a move | Plans during a move | Thousand instructions |
|---|---|---|---|
| The trigger's expression is an SQL function, which the planner inlines | 58.2 to 46.7; about 11 during a move | | 0 |
| A table's search for a successor is its children's lookup | About 15 during a move | 2,022 to 1,721 | 9 more, of 729 |
| A routed write of the moving tenant is logged without a further call, and no array is a parameter | | | 849 to 825; 1 for a neighbour |
| A plain reference uses the referenced table's lookup | See below | | Not measured |

The first two were built together. Their shares during a move come from the table of contexts.

The benchmark's schema has no references between tenant tables, but most applications do, and so does the stand-in. Those cost the most. These are the contexts' sizes for one more table during a move, without the catalog caches, in the cases of `TestTriggerCachesFewPlansPerTable`:

| Table | Plans, before | After | KB, before | After |
|---|---|---|---|---|
| Column rule | 1 | 1 | 33 | 27 |
| Parent rule | 1 | 1 | 66 | 31 |
| Column rule and a reference | 8 | 1 | 148 | 27 |
| Parent rule and a reference | 8 | 1 | 246 | 31 |
| Column rule, with a child table and an import | 5 | 3 | 205 | 91 |
| Parent rule, with a child table and an import | 5 | 3 | 245 | 111 |

The price is that a trigger now reads a reference's column by name. If an administrator drops the event triggers and then renames that column, the table's writes fail until the next reconciliation, as they already did for an owner column.

## The limit

| Trigger | MB | Plans | Thousand instructions |
|---|---|---|---|
| None | 26 | 1,001 | 470 |
| Empty (`bench/fence/patches/empty_trigger.sql`) | 30.3 | 1,001 | 497 |
| One constant condition | 33.4 | 1,401 | 501 |
| One call with nine arguments, which the planner removes | 37.5 | 1,401 | |
| The fence during a move | 61.7 | 1,721 | 737 |

PL/pgSQL has no call without a plan, and no plan can read a table that it does not name. So a fence that looks parents up has a plan per table and one per parent table: 1.7 times on this schema.
A function stays in its first block of 8 KB only with about one short call. The fourth row is already 1.45 times, before any lookup.

These are upper bounds for a neighbour's 268 thousand added instructions. Each was measured by deleting the part from the generated functions.

| Part | Thousands |
|---|---|
| Firing 2.5 triggers with one expression | 31 |
| 1.5 lookups with 3.25 index scans | 104 |
| The checks of keys for INSERT and DELETE | 38 |
| The filter; the test for an old snapshot | 14; 14 |
| The test for a bulk statement; that for replica role | 12; 7 |
| The rest, mostly 2.5 calls of `admit_write` and their arguments | 48 |

The first two rows alone are 1.29 times, and the goal of 1.35 leaves 29 thousand for all the others.

## Rejected

| Design | Result | Why not |
|---|---|---|
| A neighbour logs its key without a lookup, and a mover resolves it (`patches/log_without_lookup.sql`) | 645 thousand for the writer. A batched lookup takes 27 per key on the same primary, so the sum is 685 before decoding, against 737. | It cannot refuse a write, so it does not apply beside an old copy or an import, and a source usually has one. The mover would get every neighbour's keys, and a cutover would have to drain all writers. |
| One function per step of a chain (`patches/lookup_per_step.sql`) | 5.9 MB less, 21 thousand more | Every write pays, and few schemas have 200 parent tables that have parents themselves. |
| A WHEN clause that calls the shared function, so that the trigger rarely fires | Not built. It needs no plan per table. | The clause is parsed for each statement, which costs more than the trigger. It also depends on its columns, so it would block ALTER TYPE and DROP COLUMN. |
| The lookup inside the trigger's only expression | Not built. It would have 1.43 times the plans. | The expression would start the executor also without a move, and could have no handler for an ancestor's migration. |
| Replica role as a constant of the plan, since that setting discards all plans | 7 thousand less | A statement that changes the setting before its triggers fire would go unrecorded. |
| The key checks inside `admit_write` | By estimate 13 thousand less | Tables without children would need the templates for claims, or a function of their own. |

## Traps

- **An IMMUTABLE function without arguments, called from an inlined function, leaves no dependency.** The planner evaluates it, and only the caller's own query tree used to name it. A session then kept
  `has_fenced_rows() = false` after a move had begun, and accepted fenced writes. Several tests failed at once. The three flags are now STABLE, so the planner inlines them and records them.
- `TG_NAME` has the collation "C", and a function's parameters all get the collation of its call. The shared functions were compiled twice, for 16 thousand instructions, and a lookup of a text key could have used no index.
- An inlined function must not take a column from OLD or NEW. Its plan would keep the column's number after a migration has swapped two names.
- One lookup for both purposes must tell "no row" from "no tenant". `INTO STRICT` would raise an exception for each DELETE, and plain `INTO` accepts the two parents of an old snapshot. `RETURN value FROM ...` does neither.

## Installation

Each generated function's `REVOKE` made the event trigger check the privileges on every table, so an installation was quadratic. With that DDL marked as the fence's own, replacing the fence of 400 tables took 9 s instead of 33, on a loaded machine.

The functions that only global tables, shared rows, remap or tenants' sequences need are now installed when the tenancy file first needs them. Two plain tables get 469 static functions instead of 516, and 10 generated ones.
They still get all 79 tables: the stored format's migrations, dumps and the status queries would each need a variant for every absent one, and an empty table costs a session nothing.
A feature's functions stay after its rule is removed, because a purge and open transactions can still call them.
