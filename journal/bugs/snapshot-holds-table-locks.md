# ADD COLUMN deadlocked with the mover

**Found by** the independent check of migrations.

**Symptom.** One `ALTER TABLE` blocked a table for every tenant for 300 s.

**Cause.** The session that exports a round's snapshot read application tables and kept their locks. The ALTER queued behind it, and the round's other sessions behind the ALTER.

**Fix.** That session reads inside a savepoint, and rolls back to it. The savepoint is set with the export: inside a batch it would be too late, since pgx prepares statements first, which takes their locks.

**Tests,** in test/bugs: `migrations/add-column-deadlocks-with-the-mover`.

**Cost and remainder.** One more round trip in a search for fallback rows.
