# A global deletion named a key, not a row

- Found by: the independent checks of the documented limits, and of shared and global tables.
- Symptoms:
  - A client deleted a user, inserted the key again and referenced it on a replica. The old row satisfied the foreign key, and its deletion then removed 20 of 20 acknowledged rows.
  - `cell add`, and the printed remedy after a failover, deleted a replica's own user and 100 rows of its tenant, because the home had deleted another row with that key.
  - `--prefer-home` replaced one replica's user with another's, for a key that the home lacked.
- Cause: a tombstone had only the key, and nothing ordered a reinsertion after the replicas' deletion.
- Fix:
  - Each replica reports its snapshot to the home. An insertion waits until all have applied the deletion of its key, or of any other referenced value. Values are compared by their type's hash, so `citext` and a foreign key to an email address are covered.
  - A transaction that deletes and inserts cannot wait for its own deletion. It announces itself with a lock, and waits until each replica has set a flag, under which a reference first waits until the replica is current.
  - A tombstone has the deleted row. If the replica's row is not known to be a copy (the table is joining, the home had no such row at the replica's position, or the home has lost a deletion of the key), the tombstone applies only to an equal row. Otherwise the row is merged, or is a conflict.
  - `cell add` and `tenancy apply` refuse a row whose key the home has deleted. `--prefer-home` needs the home to have the key.
- A regression, which the independent check of this fix found: a reinsertion under a table lock, as in a migration, failed with 40001, because the replicator waited for that lock before it set the flag.
  It now also sets the flag after a lock timeout on the home, and an insertion announces itself after 1 s of waiting. That replica's references then fail with 40001 until the lock is released (`global-tables/reinsertion-under-table-lock-fails`).
- Rejected: refusing a reinsertion in the deleting transaction, which fixtures and imports do. Making every reference wait, which would stop all tenants without a mover. A plain lookup under REPEATABLE READ, which misses a later deletion: `ON CONFLICT DO NOTHING` fails with 40001 for it.
- Cost: a reinsertion waits for the slowest replica, and fails with 40001 while one is down. If the mover dies while a flag is set, that replica's references fail with 40001 until a mover runs. An insertion has one more index lookup, and a deletion two more rows' worth of writes. The log keeps a deleted row for an hour, or until every replica has applied it.
- Not covered: a replica that is restored to before a deletion that it has reported, between its start and its first synchronization.
- Tests: `global-tables/global-key-reinsertion-deletes-new-reference`, `global-tables/cell-add-deletes-user-with-key-deleted-on-home`, `standbys/conflict-remedy-after-failover-deletes-tenant-rows`, `global-tables/prefer-home-overwrites-row-that-home-lacks`, and `TestRandomWritesAreReplicated`, which no longer waits after a reinsertion.
