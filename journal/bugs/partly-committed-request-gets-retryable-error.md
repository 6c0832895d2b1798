# A partly committed request got a retryable error

**Found by** the independent check of histories.

**Symptom.** With the mover down, a routed procedure committed a row, waited in vain for a global row, and got 40001. Each retry committed that row again.

**Cause.** After a commit, the router turned only a refusal into 55000. The fence's other serialization failures have no refusal's fields.

**Fix.** It converts every 40001 with the schema field `cellshift`, and its own after a completed statement. PostgreSQL's and the application's stay, as on a direct connection.

**Cost.** The router cannot see whether a `CALL` has committed, so one outside a transaction block gets 55000 even if it has not.

**Tests.** `router/partly-committed-request-gets-retryable-error`, `TestSerializationFailureOfTheFenceIsNotRetryableAfterACommit`.
