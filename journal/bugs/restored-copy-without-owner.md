# A restored cell served a tenant whose owner was removed

**Found by** the independent check of the operator's tools.

**Symptom.** After `cell remove --force` of the owner, the former owner was restored to a time before the move. It accepted guarded writes to the old rows, and `move revert --accept-lost-writes` found no copy.

**Cause.** The reconciliation skipped every tenant without a route.

**Fix.** A former owner's owning row below the recorded epoch is sealed, with or without a route.

**Test.** `test/bugs/recovery/restored-copy-of-unrouted-tenant-is-not-sealed.sh`.

**Cost.** None.
