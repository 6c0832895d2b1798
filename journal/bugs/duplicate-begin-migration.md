# A retransmitted call ended the migration that it had begun

**Symptom.** In one of four runs on an overloaded machine, `cellshift migrate` migrated every cell and then reported that another run had ended it. The moves had been running meanwhile,
so a tenant could have cut over between two cells' runs, and received a backfill twice or never. The independent check found it; no row was wrong in that run.

**Cause.** After a slow probe, the client sends a call with the same request ID to the other controllers, and cancels those that lose. `BeginMigration` resumed the moves after any error, since
"the caller does not receive the ID". With two transmissions, the caller does receive it.

**Fix.** A failed transmission resumes the moves only while no transmission has recorded the cells, and a transmission records them only if the pause that it waited for still lasts.
`TestFailedRetransmissionOfBeginMigrationKeepsTheRun` fails on the earlier code. The second condition needs three transmissions, and has no test.
