# The fence's parent lookup deadlocked with a migration

**Found by** an independent test.

**Symptom.** Beside an old copy, a migration altered a parent and then its child. A resident's `UPDATE` of the child got `40P01`, or the migration did if it took over 1 s.

**Cause.** The write locks the child, and its trigger then the parent.

**Fix.** A lookup waits 250 ms at a time. If a session with an exclusive lock on a relation then waits for the writer, the write fails with `40001`, and the migration continues.
Locking the parent first is impossible, because the statement has locked the child before any trigger fires. Locking the children in the migration's event trigger meets the same cycle.

**Open.** The write still fails, where PostgreSQL alone would run it. The lookup ignores the session's `lock_timeout`. A write that reaches the general path without a lookup, as in replica role, can still deadlock.

**Cost.** An update of a row with a parent rule took at best 14.4 µs instead of 13.6 µs beside an old copy, and 49.6 µs instead of 46.1 µs with a rule that can fall back. The noise of the machine was larger. A waiting write reads the lock table four times a second.

**Tests.** `TestParentLookupYieldsToAMigration` and `test/bugs/intermittent/migration-deadlocks-with-fence-lookup.sh`.
