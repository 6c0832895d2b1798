# An empty owner column unfenced an old copy on a cell without event triggers

**Found by** the independent check of migrations.

**Symptom.** A migration renamed the tenant column and added an empty one with its name. The old cell then accepted an update of the departed tenant's row.

**Cause.** A rule's column is bound by name, so every row lost its tenant. Only the event triggers refuse that statement.

**Fix.** On a cell without them, the write of a row that ends without a tenant looks for a former owner column in its table and that table's ancestors. It fails with `55000` if that column names a tenant that is not active, or if the row has a parent. A backfill gives each row a tenant, so it is checked as any other write; refusing it was the objection to an earlier sketch. Registration renumbers the columns, so the definition keeps the former names.

**Cost and limits.** Such a cell reads the catalog for each write of a row without a tenant, while a tenant moves or has left. Until the old column is dropped, it refuses the neighbours' children of parents without a tenant. A column that is dropped without a backfill leaves rows without a tenant, as on the owner.

**Test.** `migrations/swapped-owner-column-without-event-triggers-is-unfenced.sh` and `TestEmptyOwnerColumnUnfencesNoRowWithoutEventTriggers`.

**Regression, open.** A tester of the fix showed that refusal after a correct swap: the guard does not read the ancestor's former column. The fix stays, since a lost write is worse. `backfilled-owner-column-refuses-ownerless-child.sh` is expected to fail.
