# A replica's position advanced past changes that it had not applied

- Found by: the independent check of shared and global tables.
- Symptoms: a replica differed for good, with lag 0 and no error, after a rename, a `TRUNCATE` during any migration, or a deletion that a trigger skipped. A trigger that refused a cascade stopped the replica.
- Causes: tables were paired by name. A comparison during a migration kept every row that the home lacked. Nothing checked that a deleted row was gone.
- Fix: a replica follows the ID of the home's table. A row is kept during a migration only if the migration has written that table, which starts another comparison. A row that survives its deletion is a conflict.
  The home refuses a deletion if a `BEFORE DELETE` trigger that depends on tenants' rows can refuse or skip it.
- Rejected: deleting against the trigger's decision, which loses the row that it protects. Counting every trigger with `RAISE`: the usual audit trigger has one, and so would forbid all deletions.
- Limit: the home reads only the trigger function's own source. Another failure of an action stops the replica, with an error in `cell list`.
- Cost: one catalog query in each transaction that deletes a referenced row.
- Tests: `global-tables/renamed-global-table-loses-writes`, `truncate-during-migration-never-reaches-replica`, `skipped-deletion-leaves-global-row-on-replica`, `failing-cascade-stops-global-replica`.
