# Clients waited for a hung cell that did not own their tenant

**Found by** the independent checks of histories and of clients.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| Writes waited 17 s and got 08007, although the source served the tenant again after 3 s. | The router sent the guard and the write together to the hinted target, so it could not give up without an unknown outcome. | A request that has waited sends the guard alone to another cell than its first, within its remaining wait. | `router/write-follows-hint-to-hung-target` |
| Each new connection without a tenant took 3 s. | Such requests always began at the first cell. | The router remembers the cell that has failed. | `router/hung-cell-fails-tenants-of-other-cells` |
| A `direct` client blocked on its tenant's previous cell, or got its login error for good. | Only the fence's refusal or a network error caused a lookup of the route. | Any failure of BEGIN does, and so does each second of waiting for it. | `direct-clients/direct-hangs-on-previous-cell`, `direct-clients/direct-keeps-route-after-login-error` |

**Cost,** not measured. Each request that a cutover has held takes one more round trip to the target.
A target that hangs after it has passed the guard is a hung owner, and a write to it still ends with 08007.
