# Standby reads missed state that only the primary has

**Found by** an independent test.

**Symptom.** With standby reads, a client saw neither its own prepared transaction nor a held advisory lock. In `BEGIN READ ONLY`, a function with a handler counted 0 rows of an unlogged table.

**Cause.** The router kept only sequences off standbys, and assumed that a READ ONLY transaction has the same errors on both servers.

**Fix.** A statement needs the primary if it, a view or a function names a system view of one server's state. So does a function that can catch errors, on a cell with an unlogged table.

**Cost.** One regular expression for each statement on a standby, and two more branches in the analysis of a cell's code.

**Tests.** `TestStandbyServesNoReadOfThePrimaryState` and `test/bugs/standbys/standby-read-misses-primary-state.sh`.
