# An empty owner column unfenced an old copy on a cell without event triggers

**Found by** the independent check of migrations.

**Symptom.** A migration renamed the tenant column and added an empty one with its name. The old cell then accepted an update of the departed tenant's row.

**Cause.** A rule's column is bound by name, so every row lost its tenant. Only the event triggers refuse that statement.

**Fix.** On a cell without them, the write of a row that ends without a tenant looks for a former owner column in its table and that table's ancestors. It fails with `55000` if that column names a tenant that is not active, or if the row has a parent. A backfill gives each row a tenant, so it is checked as any other write; refusing it was the objection to an earlier sketch. Registration renumbers the columns, so the definition keeps the former names.

**Cost and limits.** Such a cell reads the catalog for each write of a row without a tenant, while a tenant moves or has left. A column that is dropped without a backfill leaves rows without a tenant, as on the owner.

**Test.** `migrations/swapped-owner-column-without-event-triggers-is-unfenced.sh` and `TestEmptyOwnerColumnUnfencesNoRowWithoutEventTriggers`.

**A regression, fixed.** A tester of the fix showed that every child of a row without a tenant was refused, also after a correct swap. The guard now reads the row's ancestors, by the former and the current columns, and refuses only a path to a tenant that is not active, or one that it cannot follow. Evaluating the rule with the former columns failed as a design: a tree's rule is a function that all sessions share. The tests are `backfilled-owner-column-refuses-ownerless-child.sh` and `TestFormerOwnerColumnRefusesOnlyRowsOfADepartedTenant`.
