# The OIDs of user-defined types change with the cell

**Found by** a tester of the clients, in two forms.

1. Sequelize and SQLAlchemy look OIDs up once for a pool. After a move, a new connection has the target's, so an enum array or `hstore` silently arrives as a string until the application restarts.
2. asyncpg and JDBC look an OID up when they first meet it. On a connection that spans a move, a translated OID contradicts the target's catalog.

**Cause.** The router kept OIDs stable for one connection, and only in descriptions and binary values. Catalog queries showed the current cell's.

**Failed attempt.** A prototype shared the catalog lookups among a router's connections, and let a later lookup replace an earlier one. It was dropped.

| Result | Why it is no fix |
|---|---|
| The first script passes, and `TestPreparedStatementsAndTypesSurviveCutover` fails | Every new connection then has form 2. Both kinds of driver send the same bytes before the description, and need different OIDs in it. The shared state is also lost with the router, and another router never has it. |
| Two of the second script's three assertions pass | The third is the silent one. And any number in a catalog row counts as a lookup, so a table's OID would replace the mapping of a type. |

**Fix.** Clients see one number for each type on every cell and router: 2^30 plus a hash of its name. It needs no stored state, so it also holds without the controllers.

- The hash includes a domain's base type and a range's subtype, so a cached codec never meets another binary format. An array's derives from its element, since its own name depends on the cell's history.
- Descriptions, parameter types and binary arrays and records have the number. So do the results of a read-only statement that names a system catalog.
- In such a statement, a constant or parameter that equals a type's number becomes the cell's OID. The numbers are sparse, so the value itself says what it is. Writes are never changed.
- A session keeps each number that it has seen. That covers its uncommitted types, which the router cannot read, and a `pg_dump` during a rename.

| Rejected | Reason |
|---|---|
| Equal OIDs on the cells | PostgreSQL assigns a chosen OID only in binary upgrade mode, and stored arrays contain their element's. |
| The real OIDs of one reference cell | They are dense and small, so `LIMIT 20000` and a table's OID look like types. They also need stored state. |
| Selecting columns by the origin in RowDescription | The queries of asyncpg and pgx use `UNION`, `COALESCE` and `array_agg`, whose columns have none. The column's type decides instead, and the origin only excludes large objects, advisory locks and the application's tables. |
| Translating every integer of a catalog query | A size of 24576 bytes is often a type's OID. Only a column that the text casts from an OID is translated. |
| Translating every `EXECUTE`, for `pg_dump` | A Unix time is in the numbers' range. The session records which prepared names are catalog queries. |

**Cost.** An application that caches OIDs must restart once, at the routers' upgrade. A catalog query that returns an OID which is new to its session adds one query of the router, and waits up to 1 s if the share has no connection for it.
Large binary rows with a user-defined array or a record are buffered instead of streamed. The coordinator's sample of each cell now scans `pg_type`. None of this was measured.

**Regressions,** found by the tester of this fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lookup by ID returned another row. | A column named `format_type` made it a catalog query. | The name must be in the position of a relation, a function or a cast. | `column-named-format-type-returns-other-row`, `TestReadsCatalog` |
| `pg_dump` omitted comments on types. | It runs a binary search on rows that the cell has sorted by OID. | Its session, known by its first two settings, gets the cell's OIDs. `application_name` can be overridden. | `dump-through-router-omits-comments-on-types` |
| asyncpg stored values in the wrong attributes. | A recreated composite type kept its number, and so its cached codec. | The hash includes the attributes, so `ALTER TYPE` of one changes it too. It omits a table's columns, which change often. | `TestRecreatedCompositeTypeHasAnotherNumber` |
| psycopg leaves an enum array's elements undecoded in a binary `COPY TO`. | `COPY` has no description. | [The router describes it first](binary-copy-has-cell-oids.md). | `binary-copy-returns-undecoded-enum-array` |

**Not fixed, and new with this design.** Renames are [a later fix](renamed-type-changes-oid.md). An OID inside JSON, a column of `COPY`, or the result of an application's view or function is the cell's own.
A read that names a catalog misreads an unrelated number that equals a type's: with 1,000 types, one in a million of those above 2^30.

**Tests.** In `test/bugs/clients`: `pool-with-shared-type-map-misreads-enum-array`, `type-lookup-after-move-finds-other-type`, `dump-through-router-has-user-defined-types`, and `django-hstore-becomes-string` without the guide's workaround.
`internal/router/types_test.go`. Open: `type-oid-differs-in-json`. Sequelize 6, SQLAlchemy 1.4 with psycopg2, psycopg 3, asyncpg 0.27, JDBC and ActiveRecord 6.1 each ran once across a move, with their introspection.
