# A renamed enum type failed writes

**Found by** the independent check of migrations.

**Symptom.** Writes to a table with the enum in a `when` failed for over a minute.

**Cause.** The catalog digest omitted `pg_type`.

**Fix.** It includes enums, domains and ranges.

**Test.** `test/bugs/migrations/renamed-enum-type-fails-writes.sh`.

**Remainder.** Such writes, and those after the rename of a label, still failed until the next reconciliation, because the templates have both names as text. A definition now lists its enums by OID, and the slow path that follows a failed statement replaces the outdated names. That needs no event trigger. A table with an enum in its rule or key now has the exception handler of a table with parents. Tests: `renamed-enum-fails-writes-until-reconciliation.sh`, `TestRenamedEnumStaysFencedBeforeTheNextInstallation`.
