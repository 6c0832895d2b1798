# A short-lived ENABLE ALWAYS trigger left its writes in the copy

**Found by** the fixer of [the first bug](always-trigger-in-mid-move.md), as a limit of that fix.

**Symptom.** An audit trigger fired for one round, and the tenant had two audit rows for a write after the cutover.

**Cause.** Only the start of a run looked for such triggers, and this one had its default mode again by then.

**Fix.** Each transaction that writes the copy reads the triggers and rules of its tables after its writes, whose locks exclude a change of them. If it finds one, it rolls back, and the job waits with the remedy in its status. The query shares the writes' round trip. It also finds a mode that was set on one partition only.

**Rejected.** Voiding the verification in that transaction would repair the copy, but not the trigger's writes to `local` tables.

**Cost.** One catalog query in each transfer. While such a trigger exists, as during `pg_repack` of the copy's table, a write to that table stops the job's rounds and its audit. Before, it stopped only the cutover.

**Test.** `test/bugs/migrations/short-lived-always-trigger-duplicates-rows.sh`. Its loop could end only with a duplicate, so it now also ends when the trigger has fired in three rounds.
