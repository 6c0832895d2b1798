# A pinned session was ended in the wrong way, or without a move

**Found by** the independent check of clients, by reading the code.

| Cause | Fix | Test |
|---|---|---|
| When a tenant of the session's state moved, the router cancelled the running request. That also ends a commit's wait for the synchronous standby, so the client saw a commit that a failover could lose. | Another connection cancels the request only if it has no transaction ID. Otherwise the router closes the backend, and reports 08007 if a commit was possible. | `TestMoveDoesNotCancelAPinnedSessionsWaitForAStandby` |
| A session that `SET LOCAL` had pinned to one cell returned to its tenant on another, which looked like a move. | Its queries fail with 55000 until it releases the state. | `TestPinnedSessionSurvivesItsReturnToATenantOfAnotherCell` |

**Rejected.** Always closing the backend: every long autocommit read would get 08007 instead of 40001.
