# A writer that a move cancelled before its cutover got "outcome unknown"

- **Found by** a tester of recorded histories: 6 of 23 cancelled routed writers got 08007 for a transaction that was certainly rolled back.
- **Cause:** the router reported 40001 only during a cutover's announced hold, but a move also cancels at its start and on its target. It then ignored its own proof that the server had ended before the `COMMIT`.
- **Fix:** with that proof, a termination gives 40001 on either cell of a move, and any other reported end gives 08006.
- **Rejected:** announcing each cancellation through the controllers, which can arrive after the termination.
- **Test:** `test/bugs/core/writer-cancelled-at-move-start-is-not-retryable.sh`.
- **Cost:** during a move, an operator's own termination or shutdown is also reported as 40001, which is safe to retry.
