# JDBC's updatable result set wrote another column after a move

**Found by** the independent check of the clients.

**Symptom.** `credit_limit = 5000` was acknowledged, and stored in `balance`.

**Cause.** A description has the cell's table OID and column number. JDBC caches the column's name by that pair for its connection, and builds its `UPDATE` from it. The table had one OID on both cells, and a dropped column only on the source.

**Fix.** With a cell's types, a router reads the names of each table and its columns. If an OID differs in those on a cell that the session has used earlier, the session gets a number instead, in descriptions and in catalog queries.

**The first version** compared only the numbers of dropped columns. The tester of this fix showed that it missed another order of columns, and a `DROP COLUMN` after the read, which changes no type.
Names cover both, since the earlier list still has the dropped column. The second version accepted a list that was a prefix of the other, and so missed columns that were added after the read. A conflict is still missed if the two lists were equal when they were read, and the cells have diverged without any change of a type or table since (`frameworks/jdbc-updates-other-column-after-later-divergence`, open).

**Rejected by reasoning.** A number for every table, or for every OID that two cells share, would break clients that pass the OID to a query which the router does not translate. Remembering each session's columns costs too much memory.

**Cost,** not measured. A change of a cell's types also scans `pg_attribute`. A list that precedes an `ADD COLUMN` causes a needless conflict. In a conflict, the number is no valid OID outside catalog queries.

**Not fixed** (`frameworks/jdbc-prepared-statement-has-other-column-name`). JDBC does not describe a server-side statement again. If it first looks up that statement's columns after the move, it asks the target about the source's OID and column numbers. A fix would have to translate column numbers inside arbitrary catalog queries, or fail the prepared statements of every driver with 0A000 after a move. Neither was built.

**Tests.** `clients/jdbc-updates-other-column-…`.

## Replaced by one rule

The comparison of layouts failed three times, each time on a migration that the router's copy had not seen, and could not help a statement that JDBC does not describe again.
A session now remembers the cell of each table OID in its descriptions. The same OID on a second cell gets a number, whatever its columns, and a catalog query that names another cell's table ends the session with FATAL 40001.
Nothing compares cells, so no analysis reads `pg_attribute` for tables, and both open scripts pass.

| Option | Why not |
|---|---|
| End every session that has changed cells and has ever queried `pg_attribute` | No bookkeeping, but each JDBC connection that has asked for a column's type would fail once at each move, and pgx and asyncpg query that catalog for composite types. |
| A number for every table on a later cell | It changes OIDs that cannot conflict, and the lookup of a first cell's OID still needs the set. |

The set has one entry for each table that the session has seen, and a description costs one map lookup for each run of columns of one table. Neither was measured.
A session that takes an OID from a query which the router does not translate, such as `'t'::regclass::oid`, can be ended needlessly.
