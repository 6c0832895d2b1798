# An isolated cell lacked the rows that reference built-in rows

**Found by** a tester.

**Symptom.** After `--on-collision isolate`, a built-in role had no permissions, which were `reference` rows.

**Cause.** The copy omitted every row with a foreign key to a fenced table.

**Fix.** It keeps a row whose parent is a built-in row of the target. A row that names a resident's row stays out, also if the source has a built-in row with that key.

**Cost.** Such rows of a `local` table now count for `on_isolate`.

**Test.** `test/bugs/isolation/isolate-omits-rows-that-reference-built-in-rows.sh`.
