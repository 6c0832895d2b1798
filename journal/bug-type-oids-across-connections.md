# The OIDs of user-defined types change with the cell (open)

**Found by** a tester of the clients, in two forms.

1. Sequelize and SQLAlchemy look OIDs up once for a pool. After a move, a new connection has the target's, so an enum array or `hstore` silently arrives as a string until the application restarts.
2. asyncpg and JDBC look an OID up when they first meet it. On a connection that spans a move, a translated OID contradicts the target's catalog.

**Cause.** The router keeps OIDs stable for one connection, and only in descriptions and binary values. Catalog queries show the current cell's.

**Attempt.** A prototype shared the catalog lookups among a router's connections, and let a later lookup replace an earlier one. It was dropped.

| Result | Why it is no fix |
|---|---|
| The first script passes, and `TestPreparedStatementsAndTypesSurviveCutover` fails | Every new connection then has form 2. Both kinds of driver send the same bytes before the description, and need different OIDs in it. The shared state is also lost with the router, and another router never has it. |
| Two of the second script's three assertions pass | The third is the silent one. And any number in a catalog row counts as a lookup, so a table's OID would replace the mapping of a type. |

**What would fix both:** one OID for each type name in the whole fleet, also in the literals, parameters and results of every catalog query. Real OIDs cannot serve, because a table's OID on one cell is a type's on another,
and a parameter does not say which it is. Synthetic ones change every driver's start-up on fleets that have had no move, need an answer for renamed and uncommitted types, and cause form 1 at the routers' upgrade. It was not built.
Refusing the move would refuse nearly every schema with an enum or an extension, since PostgreSQL cannot create a type with a chosen OID.

**Tests,** expected failures in `test/bugs/clients`: `pool-with-shared-type-map-misreads-enum-array`, `type-lookup-after-move-finds-other-type`.
