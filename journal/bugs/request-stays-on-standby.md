# A request stayed on a standby after its transaction had ended

**Found by** a tester's reading of the code, and reproduced by the router's fixer.

**Symptom.** With standby reads, a write after `COMMIT` in the same query string or pipeline failed with 25006. `COMMIT; BEGIN` left the next transaction on the standby.
A function with a handler for `OTHERS` reported success, and had written nothing.

**Cause.** The router selected a server for a transaction, but released it only at the end of a request.

**Fix.** When a standby's transaction has ended and the request continues, the router confirms its results, records the session's settings, and attaches the primary. A query string is split at that point.

**Rejected.** An error for the remainder: drivers pipeline `COMMIT` with the next `BEGIN`.

**A mistake of the first version.** It only released the standby. The router then answered a following `BEGIN` itself, and never sent it. The test passed because that case ended with `COMMIT`; it now has one with `ROLLBACK`.

**Cost,** not measured. Two more round trips for such a request, and its next transaction runs on the primary even if it is READ ONLY. A syntax error after the `COMMIT` no longer prevents the statements before it.

**Test.** `TestRequestLeavesTheStandbyWhenItsTransactionEnds`.

**`COMMIT; LOCK` failed,** as the tester of this fix found, because a remainder of one statement has no implicit transaction block. A hidden `SHOW` now precedes such a `LOCK` (`standbys/split-standby-string-refuses-lock`).
