# Open: a request that outlasts a cutover reads a newer global row than the next one

- Found by: the independent check of the documented limits.
- Symptom: a READ COMMITTED query string passes its guard before the seal, and its second statement reads version 2 on the old cell. The next request reads version 1 on the new one.
- Cause: the barrier makes the target as new as the source was at the seal, and the source goes on.
- Considered, but not built:
  - Terminating the holders of `export_reader` at the seal. That lock names no tenant and no isolation level, so it would end every long read of every exporting tenant.
  - A guard before each statement of a request. It misses a function that takes new snapshots.
  - Withholding the end of a request that has outlasted its route until the new owner is current. This is the most promising, and needs a check of the owner after each request of an exporting tenant.
- Test: `documented/global-row-read-goes-back`, which is marked as expected to fail.
