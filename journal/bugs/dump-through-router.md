# `pg_dump` through a router failed while its tenant was exporting

- **Found by** a tester of the clients: `access to non-system view "admitted_export" is restricted`.
- **Cause:** `pg_dump` sets `restrict_nonsystem_relation_kind`, and the cached guards of an exporting tenant name a view.
- **Fix:** a session with that setting gets the full check, which uses only tables.
- **Test:** `test/bugs/types/dump-through-router-fails-during-move.sh`.
- **Cost and limit:** a full check for each of its requests. The router does not see a value from `SET LOCAL` or `ALTER ROLE`.
