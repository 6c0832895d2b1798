# A migration cannot use a tenant's sequence on a copy

**Symptom.** Under `cellshift migrate`, `nextval` of a moved tenant's sequence raises `2200H` on the old cell. A tester of histories found it.

**Why it cannot succeed.** A sequence has one state for all sessions, and `nextval` fires no trigger. Restoring the position for the migration would let a stale connection repeat a number of the new owner.
A transaction could restore the position for itself alone, with `ALTER SEQUENCE ... RESTART`, but that needs a statement trigger before every `UPDATE`, and would still miss `SELECT nextval`. It was only reasoned.

**An earlier exception.** A sequence that the run had created on the copy stayed usable until the run's end, and [a table recorded it](late-tenant-sequence.md#a-sequence-that-a-migration-creates-on-the-old-copy).
That left two wrong answers: a direct client repeated the owner's numbers during the run, and a sequence that the tenant had dropped returned with a move back.

**The rule.** Only a mover creates a tenant's sequence on a copy, and it is exhausted from its creation. Every other creation and every call fails there, and `cellshift migrate` names the remedy: purge or abort first.
The table and three functions are deleted.

| Rejected by reasoning | Why |
|---|---|
| Refusing every migration while a tenant with such sequences has a second copy | Most migrations use none, and each would end those tenants' fast revert. |
| Refusing a drop too | A drop on either cell is harmless: the next plan creates or drops the target's sequence to match the source. |

**Cost.** The refusal comes from the copy's cell, so cells that precede it are already migrated, as after any other failure of a run.

**Tests.** `TestOnlyMoverCreatesTenantSequenceOnCopy`, and under test/bugs/sequences `migration-fails-on-exhausted-tenant-sequence.sh`, `migration-creates-sequence-of-departed-tenant.sh` and `return-keeps-dropped-sequence-of-migration.sh`.
