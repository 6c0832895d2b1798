# A direct client's timeout exposed a commit that a failover then lost

**Found by** a review, and reproduced by an independent test. A context ended while `COMMIT` waited for the synchronous standby. Another call read the new value, and the old one after a failover.

**Cause.** pgx sends a cancel request when it abandons a connection. PostgreSQL then ends the wait for the standby, and the commit becomes visible.

**Fix.** The `direct` package refuses the dial of that request while its connection commits. The call still returns at once, with an unknown outcome.

**Rejected.** Finishing the commit in the background would let `Close` block for as long as the standby is down.

**Cost.** The abandoned connection keeps its entry of the pool for up to 15 s. Any other client's cancel request still has this effect, as it does without Cellshift.

**Test.** `TestEndOfTheContextDoesNotCancelACommit`.
