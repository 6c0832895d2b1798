# A migration that rebuilt a shared table lost every creator

**Found by** the independent check of clients' histories.

**Symptom.** After a copy of a `shared` or `immutable` table had replaced it, a move left the tenant's unreferenced rows behind.

**Cause.** `cellshift.row_creator` names a table by its OID.

**Fix.** When the controllers find another table under a saved name, they copy the records to it, before they fence it. Records without a tenant, which the migration's own insertions have made, give way to those.

**Rejected.** Copying only the keys that the new table has. That would read the application's table before any table is fenced, so a migration's lock would delay the whole installation.

**Cost and limits.** The copy holds the installation's lock, for a time that grows with the records; that was not measured. A name is forgotten if a reconciliation finds its table dropped, so a drop and a rename in two transactions can still lose the creators. A row that a session without a tenant inserts into an unrelated table of that name, before the reconciliation, gets the creator of the old row with its key.

**Test.** `shared-rows/rebuilt-shared-table-loses-creators.sh` and `TestRebuiltTableInheritsTheCreators`.
