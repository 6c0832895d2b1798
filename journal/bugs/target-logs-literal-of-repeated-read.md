# The target logs the literal of a repeated read (open)

**Found by** a review, and reproduced by an independent test. A read succeeded for its client, timed out as a repetition on the target, and appeared in that server's log.

**Cause.** PostgreSQL logs the text of a failed statement.

**No fix was tried.** The router has only the client's role, which may not change `log_min_error_statement`.

**Test.** `intermittent/target-logs-literal-of-repeated-read`, an expected failure.
