# A new client ran a prepared statement from before a migration

**Found by** a tester of the clients, with asyncpg and no move.

**Symptom.** After a migration and a restart of the application, 19.49 was stored as 19.00, and the label `active` as `legacy`. A replaced enum gave XX000 for good. An old client decoded `hstore` as `citext`, where PostgreSQL gives 0A000.

**Cause.** Clients share a backend's instance of a statement if their descriptions are equal. PostgreSQL keeps an instance's parameter types and enum constants across DDL, and the comparison took all user-defined types for one.

**Fix.** A client uses another's instance only if that was parsed after its own `Parse`. The comparison now has the types' numbers.

**Rejected.** Comparing OIDs and type modifiers alone misses a renamed label. Discarding instances at a change of the catalog depends on how soon the router sees it.

**Cost,** not measured. A new client's statement is parsed again on each backend that it meets, in a round trip of its own, unless a newer client has done so.

**Tests.** `migrations/new-client-gets-statement-prepared-before-migration`, `types/prepared-statement-misses-type-migration`.

**A regression.** The tester of this fix found that a statement got 0A000 after a move, if a rename had changed the number of its result's type: the session kept the old number only for the source.
At its first use of a cell, a session now inherits each number that this cell lacks: it looks up the type's current number on the cell that showed it, and keeps the old one for the type with that number. `types/prepared-statement-fails-after-type-rename-and-move` shows it.
**Cost:** such a session rereads the other cell's types once, for at most 1 s. **Not covered:** a session that had used the target before the rename, and a source that has restarted, whose OIDs the router no longer trusts.
The expected failures `types/prepared-statement-fails-after-type-rename-on-used-target` and `types/prepared-statement-fails-after-type-rename-and-source-restart` show them.
