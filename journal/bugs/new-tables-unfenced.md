# A new table's rows escaped the fence and the purge

**Found by** the independent checks of the documented limits and of migrations.

| Symptom | Cause | Fix |
|---|---|---|
| The old cell accepted a row in a new child table. | The event trigger knew only default columns. | It builds a provisional rule from the file's entry, which the cell now stores, or else from the table's foreign keys. |
| Without event triggers, a cutover passed an open migration that had filled a new table. | Nothing made the freeze wait for it. | A gate and a check in the pause search `pg_locks` for a transaction that locks an invisible relation and a permanent schema. |
| A purge ended beside a migration that had derived rows from the copy. | The purge ignored `cascaded_change`. | Its last step locks that table, and repeats the purge if it has a record. |

**Rejected.** Pausing purges under `cellshift migrate`: a failed migration keeps jobs paused, and the remedy of several refusals is a purge. Refusing all writes to a new table until its installation: that would stop neighbours for as long as the file lacks the rule.

**Wrong guess.** The repeated purge at first cleared the migration's record and then used its old list of tables. It now checks the catalog after clearing.

**Cost and limits.** Without event triggers the pause has one more round trip, and a table that is created after that check is unfenced until the next reconciliation: PostgreSQL offers a role without superuser no hook on DDL. An open migration that has written any copy delays the end of a purge.

**Test.** `TestNewChildTableIsFencedFromItsFirstRow`; in `test/bugs`: `migrations/new-child-table-is-unfenced.sh`, `ddl-without-event-triggers-*` and `migrations/migration-during-purge-*`.
