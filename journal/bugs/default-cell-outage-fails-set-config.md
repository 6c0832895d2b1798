# An outage of the default cell fails `set_config` for other cells' tenants

**Found by** the independent check of the clients.

**Symptom.** With `--default-cell` down, `SELECT set_config('cellshift.tenant', $1, true)` fails with 57P03, although the tenant is on another cell. `SET LOCAL` works.

**Cause.** `Parse` needs a backend before `Bind` has named the tenant, and a session without a tenant gets only the default cell.

**Fix.** After the default cell has failed a request, another cell answers the `Parse` of a statement that can name a tenant. That backend stays attached, so the session leaves it before anything else runs without a tenant.

**Test.** `router/default-cell-outage-fails-set-config`.
