# EXECUTE ran the placeholder of a DEALLOCATE

**Found by** an independent test of [the fix for statements' names](sql-and-protocol-statements-have-separate-names.md).

**Symptom.** `BEGIN; EXECUTE name(10); DEALLOCATE name; COMMIT` succeeded for a statement of Parse, and inserted nothing. After a string that failed before its `DEALLOCATE`, `PREPARE` of that name got `42P05`.

**Cause.** The placeholder was an empty statement, which runs without an error. One that the string had not deallocated stayed on the backend.

**Fix.** The placeholder is a `ROLLBACK TO` of a savepoint that does not exist, so it fails however it is reached. The router closes the remaining ones after a failed string.

**Cost.** One round trip after such a failure.

**Tests.** `TestPlaceholderOfDeallocateNeverRuns` and `test/bugs/sessions/execute-runs-deallocate-placeholder.sh`.
