# Coexistence with other tools on a cell

Each problem was reproduced by a script against the first release. Options marked "rejected" were reasoned about, not built.

## Restored dumps

`cellshift.fenced_table` is keyed by OID. After a restore on a new server those OIDs named indexes and other tables, and a later column rename
broke writes. The existing test restored on the same server, where an old OID names nothing, so it passed.

- A `regclass` column is dumped by name. Rejected: the restore of a dump that excludes one table would fail for all records, and existing dumps lack it.
- Deleting the stale records. Rejected: a table without a rule would lose its fence, and two tables can share a trigger function during the repair.
- Chosen: the name of a restored trigger has the old OID. One transaction maps every record and recreates the triggers. It locks all fenced tables, once.

## The role in the replica trigger

Its WHEN clause has the schema owner's name. `pg_get_triggerdef` would lock each table in every check, and a trigger argument with the name would make
an upgrade recreate every trigger. The check therefore searches `tgqual` for the name's bytes. That depends on the text form of a constant; tests cover 15 and 18.

## The cell's ID

A random ID would need a new field, written into the records of existing cells while their revisions guard other writes. Instead the identity that the
authority already stores became an opaque ID, and the controllers copy it into the cell. Stored data does not change. A dump carries the ID too, so
`cell add` accepts a copy only while the registered database is unreachable.

## pg_dump by the owner

A grant to `PUBLIC` or to the database's owner would expose saved rows. Row security on the schema's tables would make `pg_dump` fail again. The grant goes
to roles whose own privileges cover every fenced table. Inherited privileges do not count, because a change of membership does not change the catalog's digest.

## Publications

PostgreSQL 15 to 18 cannot exclude a logged table from `FOR ALL TABLES`, and the fence's state must be logged. A warning would arrive after the subscriber has
stopped, so `cell add` refuses. For a published table without a replica identity, Cellshift could set `REPLICA IDENTITY FULL` itself. Rejected: that changes the
application's schema and what its consumers receive. Preflight asks the server with `EXPLAIN DELETE`, which also covers row filters and column lists.

## Deleted tenants

Moving a tenant without a root row was rejected: the check for a schema per tenant starts from that row, so such a move could flip the route and leave the data.
A drain skips the tenant. Deleting its route needs a fence transition that lets the key be used again, which does not exist.

## The sequence ledger

12,000 sequences exceeded etcd's 1.5 MiB. With gzip, 40,000 generated entries take 1,058,442 bytes. This raises the limit and does not remove it.

## pg_repack, pg_partman and TimescaleDB

pg_repack's work table has the tenant column, so the event trigger fenced it, and its copy of a fenced row failed. Exempting every table in a schema that an extension owns was rejected: an application's table there would
silently stop moving. Only the names `repack.table_OID` and `repack.log_OID` are exempt. Its `ENABLE ALWAYS` trigger would have stopped the rounds and voided all verification; it is recognized by its library, which only a superuser can name.

pg_partman's detached partitions have tenants' rows, so leaving them behind by default was rejected, and so was a pattern such as `event_p*`, which also matches `event_participants`. The plan prints each name. The list does not grow, since later partitions are detached on both cells.

`partition_data_time` failed under `cellshift migrate`, because a DELETE beside an INSERT looks like an UPDATE that changes a row's partition and tenant. The exact test, whether the transaction has a write lock on a partitioned ancestor,
would read the lock table for each row. The fence reads the call stack instead.

Neither Debian nor conda-forge had TimescaleDB, so support could not be tested, and the refusal is tested against a stand-in for its catalog table.
