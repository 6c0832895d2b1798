# What the documents promise since b444a288

A model that had not written the documents compared 5283d7e7 with b444a288. The README has since withdrawn Y1. `[name]` is `docs/name.md`, except `[README]` and `[CHANGELOG]`.

## New promises

- Y1 Under the assumptions, no open bug is known to lose data. [README]
- Y2 A guarded role gets `42501` from tenants' tables until it names a tenant. [roles]
- Y3 Until the purge, a cell refuses grants to undeclared roles, and from PostgreSQL 17 their logins. [roles]
- Y4 Only one cell accepts a chosen tenant key, also without controllers. [sign-ups]
- Y5 A share is the sequence's `MINVALUE` and `MAXVALUE`; no range is granted twice; `cell remove` restores the limits. [sequences]
- Y6 A new column's sequence gets its range within the migration; an existing column needs `cellshift.highest_id`. [sequences]
- Y7 A grant blocks `nextval` for about 500 ms, or ten times that if urgent. [sequences]
- Y8 A move is refused if IDs would decrease, unless declared. [sequences]
- Y9 Undeclared unique keys, logical slots, large objects, orphans, unreferenced `shared` rows and function owners block a move, as do missing indexes and `pg_cron` jobs. [preflight]
- Y10 `move plan --declarations` prints every missing declaration. [preflight]
- Y11 An `immutable` table is copied whole by default. [shared-rows]
- Y12 A restored source keeps `shared` tables read-only until departed tenants' owners answer. [CHANGELOG]
- Y13 A tenant never reads an older global row than before; a deleted key stays reserved for 30 days. [global-tables]
- Y14 `--accept-lost-writes` refuses a copy that references absent global rows. [CHANGELOG]
- Y15 `cell add --from` copies the schema, roles and `reference` rows; a failure leaves the database empty. [new-cells]
- Y16 Automatic cutovers obey `--cutover-between` and the hook; a `move cutover --timeout` request expires. [operations, cli]
- Y17 After 5 s of pauses in total, a move waits for the operator. [cli]
- Y18 Back-pressure delays a transaction by at most 1 s, and never reads or neighbours. [internals/back-pressure]
- Y19 A rolling restart of routers fails no transaction, if pools reconnect during the drain; `57P01` means not run. [deployment]
- Y20 Routers use the DSN's `sslmode`, and read PgBouncer's users file. [router, deployment]
- Y21 `setseed` pins a session; an unassigned custom setting reads NULL. [session-state]
- Y22 Another mover replaces one that is cut off from a cell within 5 s; a job fails after three crashes. [recovery]
- Y23 A target's failover keeps verified chunks, unless it lost a change. [CHANGELOG]
- Y24 The decoder's spill files count against the WAL budget. [CHANGELOG]
- Y25 A large table keeps its physical order; sorted files are encrypted and bounded. [CHANGELOG, operations]
- Y26 `cell list` names every failed maintenance step; `move report` outlasts the purge. [CHANGELOG, operations]
- Y27 Controllers migrate cells to format 6 while earlier routers serve; moves in progress verify again. [CHANGELOG]
- Y28 pg_repack, pg_partman and Patroni work beside a move. [coexistence]

## New limits, assumptions and weaker promises

Former known issues that are now assumptions:

- Z1 No `nextval` without a tenant on a restored cell before a controller has reached it. [guarantees]
- Z2 `IMMUTABLE` functions are immutable. [guarantees]
- Z3 A cell with an old copy has its event triggers; the waiver is gone. [guarantees]
- Z4 `unreferenced: stay` and `copy: referenced` are true. [guarantees]
- Z5 Direct clients also retry after `57P01` and `2200H`. [guarantees]
- Z6 Routed clients rely on no seed from dynamic SQL, other session's process ID, or OID inside JSON. [guarantees]
- Z7 Clients keep no ID across a remap. [guarantees]
- Z8 A trusted owner can obtain Cellshift's privileges, and a superuser's. [privileges]
- Z9 The audit cannot check a row that the tenant has changed first. [limits]

Further assumptions:

- Z10 Explicit IDs lie outside other cells' ranges; nothing checks that. [guarantees]
- Z11 Roles are declared before they gain access by membership. [guarantees]
- Z12 No UUID, and no key under several `sign_up_cells`, is given twice. [guarantees]
- Z13 Only movers write with a mover's settings; no superuser disables a `parent` rule's foreign key during a move. [guarantees]

Restrictions and exceptions:

- Z14 Superusers, unguarded roles, `SECURITY DEFINER` routines and cross-tenant reads still see old copies. [roles]
- Z15 `check_owner` refuses on every standby. [direct-connections]
- Z16 Session-level `SET cellshift.tenant`, `RESET ALL; SELECT` and real process IDs need startup options. [router, session-state]
- Z17 `setval` outside the share fails; after a migration changes the limits, other cells' IDs can be issued for a second. [sequences]
- Z18 Chosen keys cannot sign up while the sign-up cell is down. [sign-ups]
- Z19 Any tenant's orphan blocks a move, and can delay a cutover or revert indefinitely. [references]
- Z20 A global table's `DELETE` trigger cannot use tenants' tables. [global-tables]
- Z21 `move start` only samples keys and references, so a move can fail later. [preflight]
- Z22 The pause compares at most 100,000 referenced `local` rows. [references]
- Z23 A paused router terminates a transaction from before the move; a cross-cell catalog query ends its session. [guarantees, session-state]
- Z24 After a cell's restart, routed `shared` writes need a controller. [CHANGELOG]
- Z25 A move can slow the tenant's writers for 5 minutes. [internals/back-pressure]
- Z26 A remap of `shared` tables, and TimescaleDB hypertables, are refused. [CHANGELOG]
- Z27 The upgrade needs many manual steps and declarations. [CHANGELOG]
- Z28 The image and the chart have never run in a container. [kubernetes]
