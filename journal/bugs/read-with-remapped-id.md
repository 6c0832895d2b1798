# A read with an ID from before a remap returns a resident's row (open)

**Found by** the independent check of the documented limits.

**Symptom.** `SELECT … WHERE id = 1` returned the tenant's row before the cutover, and a resident's after it. A write with that ID is refused.

**Cause.** A remap is needed exactly because the resident has that ID. No trigger sees a read, and the statement equals a deliberate read of the resident's row.

**Attempt.** Only row security can filter a read. A forced policy on the target hid the row from the tenant. It also made `COPY FROM` and the owner's `pg_dump` of that table fail, for every tenant and for as long as a client can hold an old ID. Ending the tenant's sessions at the flip would pass the script, but not cover an ID in a URL or a job.

`--on-collision isolate` keeps the IDs, and has no such fault.

**Test.** `test/bugs/remap/remapped-id-reaches-resident-row.sh`, an expected failure.
