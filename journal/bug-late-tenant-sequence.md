# A sequence that was created across a cutover stayed behind

**Found by** a tester of histories.

**Symptom.** A guarded transaction created the tenant's sequence, took a number, and committed after the cutover. The owner issued that number again.

**Cause.** `CREATE SEQUENCE` fired no event trigger, so the transaction held no lock for which a freeze waits.

**Fix.** In a session that names its tenant, the statement takes that tenant's write lock, and is refused after the seal. Locking every exporting tenant, as other DDL does, would let a neighbour's sign-up delay a cutover.

**Cost and limits.** A cutover waits for such a transaction. A session without a tenant is not covered.

**Test.** `histories/late-tenant-sequence-stays-behind.sh` and `TestTenantCreatesNoSequenceAfterTheSeal`.

The tester of the fix found that a direct client gets this refusal as `P0004`, because the event trigger's own handler counts as the application's. The expected failure is `clients/late-create-sequence-returns-assert-failure.sh`.
