# Without the origin functions, a purge deleted the tenant from a merging consumer

**Found by** an independent test. Cellshift's role lacked the optional origin functions. A declared subscriber with `origin = none` lost all of the tenant's rows at the purge.

**Cause.** `allowed_logical_slots` accepted a consumer that skips Cellshift's origins, also on a cell where its writes have none.

**Fix.** On such a cell only an entry that ends with `: per cell` accepts a slot. Preflight and every deletion of a copy apply that rule, and print the entry.

**Cost.** One query for each deletion batch on a cell with another tool's slot.

**Test.** `test/bugs/purge/purge-without-origin-functions.sh`.
