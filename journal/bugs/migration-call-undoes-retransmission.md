# A delayed call of `cellshift migrate` undid its retransmission

**Found by** an independent test, and a review for the other members.

**Symptom.** A controller stalled in `BeginMigration`, and the command continued through another one. The stalled call then resumed the moves, and a tenant was migrated twice.

**Cause.** All transmissions of a call share its ID, and each compensated for its own failure.

**Fix.** `cancelUnstartedRun` already kept a run whose cells are recorded, which closed the reported case. Now only the transmission that has paused the moves resumes them, and only while its caller waits.
A repeated start leaves the cells' rows of its ID in place, one that arrives after the run's end is refused, and a run's end deletes only its own ID.

**Test.** `TestFailedRetransmissionOfBeginMigrationKeepsTheRun` and `TestDelayedTransmissionsChangeNoRun`.

**Cost.** A command that is interrupted during its start leaves the moves paused, and prints the remedy.
