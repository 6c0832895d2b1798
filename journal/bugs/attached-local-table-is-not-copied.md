# A local table that became a partition during a move was not copied

**Found by** an independent test. At `ready`, both cells attached a `local` staging table to a tenants' table. The tenant read 101 rows before the cutover and 1 after it, and the purge then deleted the others.

**Cause.** The digest by which a mover detects DDL omits `local` tables, with their rows in `pg_inherits`. An attachment changes nothing else that it reads, so every check passed on the old catalog.

**Fix.** The digest counts the omitted tables that have become partitions. The mover then reads the catalog again, and verifies the table as after any attachment of rows.

My first version also counted their names. A test of that still lost the rows, and was wrong: a rule follows a renamed table, so the table stays `local`.
An independent test later reported the same case. A new move after the rename also leaves those rows on the source, as the rule says.

**Cost.** One index lookup per `local` table in each check of the catalog.

**Test.** `migrations/attached-local-table-is-not-copied`.
