# A renamed enum type failed writes

**Found by** the independent check of migrations.

**Symptom.** Writes to a table with the enum in a `when` failed for over a minute.

**Cause.** The catalog digest omitted `pg_type`.

**Fix.** It includes enums, domains and ranges.

**Test.** `test/bugs/migrations/renamed-enum-type-fails-writes.sh`.

**Cost and limits.** Such writes still fail until the next reconciliation.
