# An abort deleted immutable rows that others needed

**Found by** the independent checks of shared rows and of the documented limits.

**Symptom.** A concurrent move ended with rows that violated a validated foreign key, and a resident's `INSERT ... ON CONFLICT DO NOTHING` lost its row.

**Cause.** The abort relied on row locks to exclude new references. A mover's check took none, and neither does a client that has only seen the row.

**Fix.** No cleanup deletes an immutable row, and the mover's check uses `FOR KEY SHARE`. Keeping every row was the first idea, but a copy whose own referenced row has not arrived would never be completed, so that one is deleted. The kept rows stay recorded as copies, so that the tenant's next move refreshes them.

**Tests,** in test/bugs: `shared-rows/abort-deletes-immutable-row-of-concurrent-move`, `shared-rows/abort-deletes-immutable-row-of-resident`.

**Cost and remainder.** An aborted move's immutable rows stay on the target.
