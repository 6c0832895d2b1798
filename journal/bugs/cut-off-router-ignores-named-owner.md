# A router without controllers did not follow the owner that a refusal named

**Found by** the independent check of the clients. Each retry of the client failed with 40001, until some other request of the tenant taught the router.

| Request | Cause | Fix |
|---|---|---|
| One that names its tenant | Each attempt repeats the change of tenant, which dropped the hint. | The hint records its tenant, and applies only to that. |
| `BEGIN`, then `LOCK` | `LOCK` has no guard, and the refusal of the next statement cannot be replayed. | While the routes are not current, a guard in its own transaction precedes a block that begins with `LOCK`, `SET` or `SAVEPOINT`. |

Storing an unconfirmed hint in the route was rejected by reasoning: a sealed attempt can still be voided.

**Cost.** One more round trip for such a block, only without controllers.

The first version missed `BEGIN; LOCK` as one string without a query, which now gets that guard too: `router/begin-and-lock-string-never-follows-owner`.

**Tests.** `router/tenant-named-in-request-ignores-owner-hint`, `router/lock-first-transaction-never-follows-owner`, `TestRequestThatNamesItsTenantFollowsTheRefusalsOwner`.
