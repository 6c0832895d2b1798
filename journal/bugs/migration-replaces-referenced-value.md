# The home's generated values replaced referenced ones

**Found by** an independent test.

**Symptom.** A migration gave each user a random UUID, and made comments reference it. On a replica every such reference dangled under a validated foreign key.

**Cause.** A replica updates rows in replica role, and checked only deleted and replaced keys.

**Fix.** Before it writes a table that DDL or a migration has changed, a replica checks every other column that a foreign key references. A differing, referenced value is a conflict, and `cellshift migrate` exits with 1 if one appears within 15 s.

**Test.** `test/bugs/global-tables/migration-to-random-key-breaks-references.sh` and `TestReferencedValueOfAMigrationIsNotReplaced`.

**Cost.** One catalog query for each such table and batch, and one comparison of the changed rows for each foreign key to other columns than the key. The replica stops until an operator has corrected it.
