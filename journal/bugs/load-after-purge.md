# A load with disabled triggers was accepted after a purge

**Found by** a full CI run under load. The script's load usually preceded the controller's clearing of `has_fenced_rows`, so it passed on an idle machine, also in three repetitions. It now waits for the flag.

**Symptom.** After a purge, a superuser ran `DISABLE TRIGGER ALL` and inserted a row of the departed tenant on the old cell. That insert, and later writes below the row, were accepted.

**Cause.** While the flag is false, the fence relies on the foreign keys to the root table. The event trigger enabled the fence again, but not the foreign key's triggers, and `are_root_links_enforced` read only `pg_constraint`.

**Fix.** A disabled internal trigger on a link's table or partition counts as a missing key. The statement therefore regenerates the table's trigger function without the shortcut, and the load is refused.

**Rejected.** Setting the flag in the event trigger: the loader's transaction would hold the filter's lock, and so block every change of a tenant's state.

**Test.** `test/bugs/purge/unchecked-row-is-writable-after-purge.sh`.

**Cost.** `DISABLE TRIGGER ALL` and `ENABLE TRIGGER ALL` each replace the trigger functions of the table and its descendants.

**Limit.** On a cell that a tenant has left, such a load cannot commit a resident tenant's row before its parent (`40001`), as was already the case before the purge: the row could be the departed tenant's. The independent check found that, and confirmed the refusal for partitions, grandchildren, `COPY` and separate transactions.
