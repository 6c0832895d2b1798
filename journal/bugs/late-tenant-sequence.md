# A sequence that was created across a cutover stayed behind

**Found by** a tester of histories.

**Symptom.** A guarded transaction created the tenant's sequence, took a number, and committed after the cutover. The owner issued that number again.

**Cause.** `CREATE SEQUENCE` fired no event trigger, so the transaction held no lock for which a freeze waits.

**Fix.** In a session that names its tenant, the statement takes that tenant's write lock, and is refused after the seal. Locking every exporting tenant, as other DDL does, would let a neighbour's sign-up delay a cutover.

**Cost and limits.** A cutover waits for such a transaction.

**Test.** `sequences/late-tenant-sequence-stays-behind.sh` and `TestTenantCreatesNoSequenceAfterTheSeal`.

## A session without a tenant

The fence now stores the tenancy file's entries under `sequences`, and takes the tenant from the new sequence's name too. A cell with the old copy creates the sequence exhausted, and a purged cell refuses it.
The first version also refused it on a sealed copy. Its tester showed that this failed a migration that creates one sequence per row of the root table (`sequences/migration-creates-sequence-of-departed-tenant.sh`).
The test is `sequences/late-sequence-of-session-without-tenant-stays-behind.sh`.

## A sequence that a migration creates on the old copy

**Found by** the independent check of migrations.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A move back dropped a sequence that a migration had so far created only on its target. | The plan took every exhausted sequence that the source lacks for one that the tenant has dropped. The correction above had made that false. | `cellshift.new_sequence` records the sequences that were created on a copy. The plan keeps them, and the cutover restores their position. | `sequences/return-drops-newly-migrated-tenant-sequence.sh` |
| After `cellshift migrate`, the old cell repeated the owner's numbers. | The run counts as the owner, so its sequence was never exhausted. | The transaction that ends the run on a cell exhausts the recorded sequences. A run that replaces a failed one can still use them. | `sequences/migration-creates-sequence-of-departed-tenant.sh`, `TestSequenceCreatedByMigrationIsExhaustedAtItsEnd` |

| Rejected by reasoning | Why |
|---|---|
| Only keeping the sequence | The tenant would return to an exhausted one. |
| Restoring it in the plan | The old cell could issue numbers for as long as the cutover waits. |
| Restoring it in the activation | An activation without the transfer of positions would restart a sequence that the owner has used. |
| Exhausting every departed tenant's sequences at a run's end | `migrate --end` can fall between a cutover's transfer and its activation. |

**Cost.** The end of a run waits for the transactions that have used such a sequence. A backfill in a later run [fails](migration-calls-exhausted-sequence.md), as with any other sequence of the tenant.
It succeeded before this fix, as its tester showed. The fix stays, because repeated numbers are silent.

**Not fixed.** Until the run ends, a direct client can use the sequence too (`sequences/new-sequence-repeats-numbers-during-migration.sh`): exhausting it earlier would fail the run's backfill.
A sequence that the tenant has dropped on the owner looks like one that the migration has yet to create there, so it is kept, at its saved position (`sequences/return-keeps-dropped-sequence-of-migration.sh`). A record of drops on the owner would tell them apart, and was not built.

## The refusal was `P0004`

The tester of the first fix found this. The exception handler of the event trigger in `cellshift_admin` counted as the application's, and is now left out. The test is `sequences/late-create-sequence-returns-assert-failure.sh`.
