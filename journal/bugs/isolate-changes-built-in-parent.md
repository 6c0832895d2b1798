# In an isolated cell, a local row referenced another built-in row

**Found by** a review of isolation, as a lead, and reproduced by the fixer.

**Symptom.** The cells had seeded their roles in different orders. With `on_isolate: copy`, a guest's default role changed from viewer to admin.

**Cause.** The `local` and `reference` rows come from the target and the built-in rows from the source. Only the keys had to match.

**Fix.** The move is refused unless each referenced built-in row equals the target's, or the source has the same referencing row. Dates and times are not compared, since each cell's seed has its own, and `compare` omits other columns.

**Rejected.** Omitting the referencing row would silently drop a row that the operator has asked for.

**Cost.** One join of each such pair of tables in the new database, and one on the source if a parent differs.

**Test.** `test/bugs/isolation/isolate-changes-referenced-built-in-row.sh`.
