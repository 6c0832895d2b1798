# A miscased table name was ignored

**Found by** the independent check of migrations.

**Symptom.** `from: Comment` for the table `"Comment"` was accepted, and a shared row stayed behind.

**Cause.** A rule may name a future table.

**Fix.** A missing name that differs from a table only in case is an error with its line.

**Test.** `test/bugs/migrations/miscased-table-name-is-ignored.sh`.

**Cost and limits.** A stored file with this mistake must be corrected. Other misspellings still count as future tables.
