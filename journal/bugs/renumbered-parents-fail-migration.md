# A migration could not renumber a copy's parents

**Found by** a tester of migrations.

**Symptom.** `UPDATE proj SET id = id + 1000` failed with "changes the tenant of a row from none to 1" if the child's cascading foreign key was deferrable.

**Cause.** The child's old image has no parent by then. Only an immediate foreign key proved that it had the same tenant.

**Fix.** Under `cellshift migrate`, the parent's trigger records the old key together with its tenant, in the settings for deleted keys. A child that leaves such a key for a parent of the same tenant has kept its tenant. Exempting every deferrable key instead would have let a migration delete a neighbour's parent and give its children to the copy.

**Limits.** About 60,000 parents in one transaction.

**Test.** `migrations/cascaded-key-update-fails-migration.sh`.
