# A sequence for an existing column needs a declared bound

## Problem

A migration that gave a sequence to a column with IDs got a range above its own cell's position, while another cell could hold higher IDs. An identity column got the range at its `START`.
With `lpad`, or near the end of the type, it got no limits. `sequences/new-sequence-issues-existing-id-of-other-cell` showed one key on two cells for both an identity and an `lpad` default.

The first share was no cure either: it was granted from one cell's IDs, and under `cellshift migrate` the other cells do not have the sequence yet.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Exhaust the sequence until the coordinator has read every cell and granted a share | The migration succeeds and the application's inserts then fail, for a second or for as long as any cell is down. A backfill in the same transaction can never succeed, since the controller does not see it. A text column's numbers are only known from positions that later cells have yet to set. It needed a declaration as well. |
| A reserve above the fleet's highest IDs, which the event trigger hands out | The controllers would have to probe every integer column of every table periodically, most of them without an index, and cannot probe text. |
| Treat an explicit `START` as the declaration | Migrations compute it from their own cell's `max(id)`. |
| **Refuse the statement until the session sets `cellshift.highest_id`** | It fails in the migration and not in production, needs no controller, and lets the same transaction insert. `PGOPTIONS` carries it through any framework. |

With one bound for all cells, the ranges are relative to it. That deleted the repeating ranges, their margin, and the exceptions for `lpad`, `to_char`, the column's type and 2^31: the ranges are now fractions of what the column and its default can hold.

## Which column is new

`SET DEFAULT` rewrites the column's catalog row, so its `xmin` does not tell a new column from a changed one, and `ALTER COLUMN TYPE` stores the default and its dependency again.
The `table_rewrite` event also fires for a statement that adds one column and changes another. So `cellshift.table_column_count` keeps each table's number of columns and its sequences.

`ADD COLUMN` and then `SET DEFAULT` in one transaction is the usual way to avoid a rewrite, so a column stays new until its transaction writes the table. I first meant to look for values.
An empty cell would then have decided differently from the others. The transaction's `RowExclusiveLock` is there on every cell.

## Three faults that I found on the way

- `ADD COLUMN ... GENERATED AS IDENTITY` numbered each cell's existing rows from 1. Unlike a `serial` column's default, nothing links that sequence to its table until the rewrite has ended, so the event trigger now takes it from the statement's commands.
- A new table's `lpad(nextval(...)::text, 5, '0')` started at 16,777,217 on the second cell, and every row got the key `16777` (`TestRangeOfNewColumnFitsItsDefault`).
- Beside an `integer` reference, the first share of a new `bigint` sequence began at 67 million, where the fifth cell's initial range begins too (`TestFirstShareIsAboveInitialRangesOfAllCells`).

## Rows that come under a sequence

The first rule looked for a new default or identity. `sequences/new-sequence-issues-id-of-attached-rows` got around it with `ATTACH PARTITION`, and with a tenant column that came later.
The rule is now about pairs of a tenants' table and a sequence, its own or an ancestor's. A pair that `table_column_count` does not have needs the bound, whichever statement has made it.

Asking only if the sequence has been called would have spared `CREATE TABLE` and a later `ADD org_id`. But a cell without rows would then take the range from 1 before another cell refuses.
So that migration needs `cellshift.highest_id = 0`, unless both statements are in one transaction.

## What it does not cover

An explicit ID that is written after the column has its sequence can lie in another cell's range, as it always could. That includes rows that a migration copies into a new table with a `serial` key.

## Cost

With 400 tables on PostgreSQL 18, best of 30 calls on a loaded machine: recording a table takes 1.1 ms for each statement that creates or alters it, and the coordinator's comparison 0.8 ms with each check of a cell's shares. No write of a row does more.

With the rule about pairs, those take 1.8 ms (best of 10) and 1.0 ms, and an `ALTER TABLE` of a parent takes 0.3 ms for each partition. That was 5 ms until `supplied_column` fixed its join order.
