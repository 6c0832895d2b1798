# A migration failed a move that was verifying a table without a key

**Found by** a fixer, in one run of `TestRowsSurviveRandomMigrationsAndMoverFaults`.

**Symptom.** During `ADD COLUMN`, a chunk differed four times within 300 ms, each time in other keys, and the move failed.

**Cause, by reading.** The column changes the table's logged key. The run ignores such keys until its catalog check ends it, up to a second later, and three repairs take less.

**Fix.** The catalogs are checked before the move fails.

**Cost.** None.

**Test.** That test. It failed in 3 of 12 runs just before the fix, and in none of 13 with it. An older commit passed 12 of 12; why the race became more frequent is unknown.
