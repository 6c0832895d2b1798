# Regressions of the scopes of global deletions

- Found by: the independent check of that fix.

| Symptom | Cause | Fix | Test in `sharing/` |
|---|---|---|---|
| `--on-collision isolate` failed in `pg_restore`. | Its filter did not know the new triggers' names. | It does. | `isolate-fails-with-global-table-triggers` |
| A replica stopped with a NULL in a child row. | The exempt copy skipped the parent's `INSERT`, so `RETURNING` yielded nothing. | Nothing is skipped if a deletion trigger's source uses a write's result or has an open loop, or when the replicator repeats a failed batch. | `skipped-trigger-write-stops-global-replica`, `skipped-trigger-write-is-read-back` |
| The home lost a credit that a trigger had taken from local rows with `DELETE ... RETURNING`. | The check of the source took that target as only written, and missed comma joins and views. | It counts them as reads. | `trigger-that-consumes-local-rows-loses-write` |
| A replica stopped when the deletion's trigger wrote through a view's trigger. | That trigger had no scope. | A trigger of a view, or of an insertion into a local table, inherits its caller's. | `indirect-trigger-write-stops-global-replica` |
| `ATTACH PARTITION` failed with a duplicate trigger. | The triggers had the same names on every table. | The names have the table's OID. | `../global-tables/scope-trigger-fails-attach-partition` |

Wrong guess: that such a trigger would succeed once a round had removed the rows that it reads.

The home also lost what a trigger had read from a local table under a computed name (`computed-local-read-loses-write`). If any deletion trigger has an `EXECUTE` that may read a table, it again refuses writes to a copy until the purge. That first passed only by timing: an exempt copy skipped the write before the fence saw it. Refusing every `EXECUTE` failed `TestDeletionWritesAnOldCopyOnlyIfTheOwnerRepeatsThat`, whose trigger only writes.

The same on a replica has [its own fix](global-trigger-write-from-foreign-rows.md).

Also open: each deletion with such a trigger repeats the copy's verification (`returning-trigger-of-global-deletion-repeats-verification`, marked as expected to fail).
Skipping despite `RETURNING` was tried: that script passed, but a trigger that puts the returned ID into a nullable column left a row without an owner on the target.
Undoing its writes afterwards would need their old rows, and those of their cascades. The home cannot repeat a client's transaction, so a trigger that finds its own row with a query can fail there while a copy is exempt.

Also open: `SET CONSTRAINTS name IMMEDIATE` leaves the deferred scope triggers pending, so a later `ALTER TABLE` of the deleting transaction fails (`global-tables/deferred-scope-trigger-fails-alter-table`, marked as expected to fail).
They cannot share that name. Without them, the home would again refuse every deletion whose deferred trigger writes an old copy, which is worse.
