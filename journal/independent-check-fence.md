# Independent check of the fence, the cell's role and migrate

A model that had not written the code checked the changes since 9b8e172 against docs/fence.md, privileges.md and coexistence.md.

## Method

It read each promise against the SQL, and then ran scripts on local clusters of PostgreSQL 18. The first three rows, the last one and the regression tests also ran on 15.
It ran no side-by-side comparison with the fence of 9b8e172: each write was compared with the documented result instead.

| Promise | What was run | Result |
|---|---|---|
| Only the owner accepts a write, and a moving tenant's is logged | Identifiers with `%s`, `$1`, quotes and the generator's own names. A partition with another column order, rows that change partition, bulk `UPDATE`, `INSERT` and `MERGE` past the cache's threshold. A retyped parent key, temporary objects that shadow `text` and a parent, unusual settings, writes after a purge. | Held |
| A move that starts inside a transaction logs its later writes | Nine writers at three isolation levels, with prepared statements, savepoints and bulk inserts, while 118 exports set and cleared the flags | All 6,223 rows that committed after the wait for writers were logged |
| The upgrade from 0e62bd1 keeps that | Three direct writers during the upgrade: an exporting tenant, a neighbour, a tenant that had left | No error for the first two, 1,284 of 1,284 refused for the third, equal copies |
| A migration is fenced in its transaction | 600 new tables in one transaction, savepoints, `DISCARD TEMP`, new owners, an owner that becomes privileged | Findings 1 to 4 |
| Dumps and `pg_upgrade` work | Also a restore on a server without the role | Finding 5 |
| `migrate` changes each copy once | During a copy, with unique keys, parent rules, shared rows, a remap, a purge, a killed migrator's open transaction, a failover of each cell, two runs, and Django 3.2 | Findings 9 to 11 |
| `hide_unowned` hides only others' copies | Partitions, an isolated tenant, a routed writer and open transactions across a cutover | Findings 6 to 8 |

`tenant delete` and the warnings about unguarded writers were only read, with no finding. One write was accepted by design: if a migration
renames the owner column and gives its name to another column, the rule follows the name.

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | `CREATE EXTENSION` failed at its commit if its script created a table. The event trigger's temporary table had become a member of the extension. Local clusters set `max_prepared_transactions`, and so never used that table. | Reproduced | An extension's tables are skipped, and a member table is dropped at once. |
| 2 | With an application's event trigger that names a table without its schema, a new table stayed unfenced. That trigger fired for the fence's own DDL, with a pinned `search_path`. | Reproduced | That DDL runs in replica role if such a trigger exists. Always doing so would discard every cached plan. |
| 3 | After `REVOKE ... ON SCHEMA ... FROM PUBLIC`, neighbours' writes to a table with a parent rule failed until the next reconciliation. | Reproduced | The event trigger restores read access after a `REVOKE`. |
| 4 | The same after `REASSIGN OWNED`, for less than 4 s. | Reproduced | **Open**, and documented. It fires no event trigger. Explicit grants on every table would survive it, but would put the role into the dump of every table. |
| 5 | A restore without the role skips the `REVOKE` of `execute_as_owner`, whose check was then NULL, so any role could drop a fence trigger. | The skipped `REVOKE` reproduced, the call from reading | It refuses without the role. |
| 6 | **A write to a sealed tenant was accepted** if its parent table got `hide_unowned` and Cellshift's role lacked `BYPASSRLS`. | Reproduced | The option is refused for such a role. |
| 7 | **A transaction that had called `check_owner` before the move read no rows after the seal**, and committed an UPDATE that changed none. The function did not record an `active` tenant. | Reproduced | It always records the tenant, which costs one `set_config`. |
| 8 | `INSERT ... RETURNING` for a hidden tenant failed with `42501` instead of the retryable refusal. | Reproduced | The policy admits a row without a `ctid`. `ON CONFLICT DO UPDATE` of a hidden row still has `42501`. |
| 9 | A run of `migrate` succeeded although another run had resumed the moves between its cells. | Reproduced | The authority keeps the ID of the last completed run. |
| 10 | Each write of a migration read the records of all its earlier transactions, so a backfill with one transaction per row was quadratic. | Reproduced as a count of rows read | A local setting names the recorded tenants. |
| 11 | A migration that inserts a `shared` row with a unique value for each tenant fails the move in progress with a collision. | Reproduced | **Open**, and documented. No data is lost. |
| 12 | If pg_hba.conf refused the cell's role, `cell add` only warned. | Known | It refuses with the line, and drops the new role. An older cell keeps serving, shows the error, and is tried again every 10 s. |
| 13 | A write that was in its trigger when the upgrade from 0e62bd1 committed failed with `42883`, because the upgrade dropped an overload of `log_links`. | One failure of `TestUpgradeUnderLoad` | The overload stays. |

Under a role without `BYPASSRLS`, an application's own forced policy that is added after a move could hide a parent as in finding 6.
That was later reproduced and fixed: see [hidden-parents.md](hidden-parents.md).

Wrong guesses: the cache's token lacks the table, but each trigger function has its own secret. A combo command ID can equal the command ID
of a locked row, but such a row has a later change, which is logged. Rows that a migration inserts on both cells with one unique value
were expected to stop the apply, but the mover replaces the copy's.

## Changed tests

| Test | Verdict |
|---|---|
| `TestCheckCell`, and those of internal/cell/fence and internal/schema/catalog | As strict or stricter |
| expressions_test.go, isolate_test.go | As strict about the superuser and the owner's settings. They no longer require that `RESET ROLE` keeps the owner, which the cell's role does not promise. |
| owner_settings_test.go | Weaker in the same way, and it no longer requires that the function runs as the owner. expressions_test.go still does. |
| `TestAlternatingRulesReuseCachedPlans` | Failed once under load, with 24 plans. The likely cause is other tests' DDL overflowing the shared server's invalidation queue. It and the count of a bulk statement's lookups now have their own servers. |
