# A writer that a move cancelled before its cutover got "outcome unknown"

- **Found by** a tester of recorded histories: 6 of 23 cancelled routed writers got 08007 for a transaction that was certainly rolled back.
- **Cause:** the router reported 40001 only during a cutover's announced hold, but a move also cancels at its start and on its target.
- **Fix:** a termination that certainly precedes the commit gives 40001 on either cell of a move.
- **What failed:** 08006 for such a termination outside a move. `TestLostBackendIsNeverRetryable` requires 08007 for an autocommit statement.
- **Rejected:** announcing each cancellation through the controllers, which can arrive after the termination.
- **Test:** `test/bugs/cutover/writer-cancelled-at-move-start-is-not-retryable.sh`.
- **Cost:** during a move, an operator's own termination or shutdown is also reported as 40001, which is safe to retry.
