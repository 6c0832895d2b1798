# Keeping the fence correct across migrations

## Problem

A generated trigger function names columns and parent tables. After a rename every write to the
table fails. After a change of type, sessions with a cached plan fail. A new table has no trigger.

## Options

These were reasoned about; only the chosen one was built.

| Option | Why not |
|---|---|
| SQL-standard function bodies or WHEN clauses, which follow renames | They depend on the columns, so DROP COLUMN and ALTER TYPE fail. |
| One generic function with dynamic SQL | It plans a query for every row. |
| Regenerate from the controller | Writes fail until it notices, and it cannot load a tenancy file that names a missing column. |
| Store each rule's expressions in the cell, and bind them to the catalog there | Chosen. |

## Design

`cellshift.fenced_table` has the expressions, and the name, number and type of each column that they
read. Binding replaces a changed table by a subquery with the old column names. A name that exists wins
over a number, so the usual swap of a column or table through a rename follows the tenancy file.

An event trigger regenerates the functions in the migration's transaction. Without a superuser there is
none, and an exception handler binds the expressions for each row instead. Tables with parents always have
the handler, because a write can be running the old function while it waits for the lock of a rename.

The handler's block must not contain the logging: a logical message assigns an xid to the subtransaction,
and more than 64 of those overflow the snapshots of all sessions.

The event trigger does not enable a trigger that the owner has just disabled, since bulk loaders do that
on purpose. It takes the lock of every exporting tenant, so DDL cannot commit inside a freeze.

## Numbers

With 615 tables, the event trigger adds 2 to 5 ms to an ALTER TABLE. One of three checks of an installation
took 636 ms instead of 40 ms. The likely cause is outdated catalog statistics; with `enable_seqscan = off`
the worst of six checks took 132 ms, on a busier machine.
