# An autocommit read that spans a cutover can get `55000` (open)

**Found by** an independent test.

**Symptom.** A simple-protocol `SELECT` of a function with dynamic SQL is running at the seal, on a cell that has a rule or a deferrable trigger. The client gets its rows and then `55000`.

**Cause.** On such a cell the statement stays in the simple protocol, so no check can precede its commit. Dynamic SQL can notify, and the check after the commit cannot tell whether it has.

**Why it is open.** Omitting the error would lose notifications silently. The extended protocol can check before the commit, but runs deferred triggers without a `current_query()`. Either would replace an error with a wrong result.

**Test.** The expected failure `test/bugs/router/read-across-cutover-is-not-retryable.sh`.
