# An outage of the default cell fails `set_config` for other cells' tenants (open)

**Found by** the independent check of the clients.

**Symptom.** With `--default-cell` down, `SELECT set_config('cellshift.tenant', $1, true)` fails with 57P03, although the tenant is on another cell. `SET LOCAL` works.

**Cause.** `Parse` needs a backend before `Bind` has named the tenant, and a session without a tenant gets only the default cell.

**Why it is open.** `Parse` could use any cell, but that backend stays attached. If `Bind` then names no tenant, or another statement follows the `Parse`, it would run on the wrong cell. That was only reasoned, and nothing was built.

**Test.** `clients/default-cell-outage-fails-set-config`, an expected failure.
