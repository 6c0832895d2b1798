# A sequence that was created across a cutover stayed behind

**Found by** a tester of histories.

**Symptom.** A guarded transaction created the tenant's sequence, took a number, and committed after the cutover. The owner issued that number again.

**Cause.** `CREATE SEQUENCE` fired no event trigger, so the transaction held no lock for which a freeze waits.

**Fix.** In a session that names its tenant, the statement takes that tenant's write lock, and is refused after the seal. Locking every exporting tenant, as other DDL does, would let a neighbour's sign-up delay a cutover.

**Cost and limits.** A cutover waits for such a transaction.

**Test.** `histories/late-tenant-sequence-stays-behind.sh` and `TestTenantCreatesNoSequenceAfterTheSeal`.

## A session without a tenant

The fence now stores the tenancy file's entries under `sequences`, and takes the tenant from the new sequence's name too. A cell with the old copy creates the sequence exhausted, and a purged cell refuses it.
The first version also refused it on a sealed copy. Its tester showed that this failed a migration that creates one sequence per row of the root table (`migrations/migration-creates-sequence-of-departed-tenant.sh`).
That script still fails in one check: under `cellshift migrate` the sequence is not exhausted. Exhausting it would fail the usual backfill, and doing so at the migration's end was not tried.
The test is `histories/late-sequence-of-session-without-tenant-stays-behind.sh`.
The check of that correction found a regression, which is open (`migrations/return-drops-newly-migrated-tenant-sequence.sh`). A move back takes a sequence that is exhausted on its target, and absent on its source, for one that the tenant has dropped.
It needs a record of which sequences a seal has exhausted; that was not built. The fix stays, because repeated numbers are silent and a missing sequence is an error.

## The refusal was `P0004`

The tester of the first fix found this. The exception handler of the event trigger in `cellshift_admin` counted as the application's, and is now left out. The test is `clients/late-create-sequence-returns-assert-failure.sh`.
