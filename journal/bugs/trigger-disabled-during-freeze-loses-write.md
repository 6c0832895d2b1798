# A load that disabled triggers during the freeze committed on the sealed cell

**Found by** an independent test.

**Symptom.** A function ran `DISABLE TRIGGER USER`, an `INSERT` and `ENABLE TRIGGER`, and reached the first during a freeze. Its row was acknowledged on the old cell.

**Cause.** `reconcile_tables` decided whether to enable the triggers again, and whether a new table gets a guessed rule, before it waited for the freeze. Above `READ COMMITTED`, it also trusted a snapshot that preceded the seal.

**Fix.** It takes the locks of the exporting tenants first. Both decisions then call `refuses_tenants`, which is also true for an outdated snapshot. This covers sessions without a tenant too.

**Cost.** A migration holds those locks while the fence's code is generated, and not only afterwards.

**Test.** `TestDDLReadsStatesAfterItsWaitForFreeze` in `internal/cell/fence`.
