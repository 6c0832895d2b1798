# With `event_triggers = off`, the old cell accepted writes to a new table

**Found by** a review.

**Symptom.** A move passed preflight. A later migration created a table, and the old cell accepted the departed tenant's rows in it.

**Cause.** `has_event_triggers` read only `pg_event_trigger`, and not this setting of PostgreSQL 17.

**Fix.** It is also false if the server, the database or any role has the setting off. So preflight refuses the move, the cutover waits, and the fence's code does not rely on the triggers. The view `catalog_version` has no row on such a server. Preflight also runs a `COMMENT`, checks that the event trigger has recorded it, and rolls it back. That probe alone would miss the setting of a migration's role.

**Cost.** A preflight takes one transaction ID on each cell.

**Limit.** A superuser can still assign the setting in one session, or after the cutover, just as it can drop the triggers.

**Tests.** `TestSettingThatDisablesEventTriggersBlocksMove` and `TestEventTriggerWithoutEffectBlocksMove` in `internal/preflight`.
