# A waiter was granted an advisory lock on the old cell

**Found by** an independent test.

**Symptom.** `SELECT pg_advisory_lock(7)` succeeded on the old cell seconds after a cutover, while another client held that lock on the new one.

**Cause.** The guard preceded the wait, and nothing checked the ownership after it.

**Fix.** An ownership check follows each statement that can take a session lock by name. A transaction's lock needs none, because its `COMMIT` fails. A refused statement is repeated on the new cell. A query string or a procedure, which has committed by then, gets `55000`.
A lock that only dynamic SQL of a function takes is not checked, since that would add the check to most writes of some applications.

**Cost.** One `cellshift.check_owner` in the same round trip, for those statements only.

**Tests.** `TestLockThatIsGrantedAfterTheCutoverIsNotReported` and `test/bugs/sessions/lock-waiter-is-granted-lock-on-old-cell.sh`.
