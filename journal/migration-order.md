# The order of a migration's runs

## Problem

`cellshift migrate` ran on the home of the global tables first, and replication continued. An independent test merged duplicate users: the home's deletion
cascaded on a replica before that cell's run had repointed its comments, and the command exited with 0. `ALTER TYPE ... USING` found values that were already converted.

## Options

| Option | Result |
|---|---|
| Hold replication to a cell until its run has ended | Correct, but no tenant on a replica can reference a new global row for the length of all earlier runs, and after a failed run until an operator acts. An index build takes hours. Not built. |
| Hold it from the first change of the home's run | A replica applies whole snapshots, so the application's later writes wait too. Django writes two global tables for every new model. Not built. |
| Migrate the home last | Chosen. No change of the home's run exists before the other runs have ended, and a failed run leaves the home unmigrated. |

Neither of the first two was measured.

The new order alone is not enough. DDL made a replica compare the table at once, which replaced its converted values with the unmigrated home's.
So a table that is only altered or written is compared when the migration has ended. Logged changes are applied meanwhile. A truncated or replaced table is still compared at once, because its log has a gap.

## What no order solves

Each run sees only its cell's tenants, and the home's result replaces the others.

- The home's run can delete a row that a replica's run has kept, such as a duplicate that signed up between the two. Its tombstone is marked, and a replica that still references the row reports a conflict instead of cascading.
- A replica's run can delete a row that the home's run keeps, because the application has changed it in between. So a replica refuses a deletion whose action would change a tenant's row.
- Runs generate different values. Replacing one that a foreign key references is a conflict. A replica refuses a reference to a key that the session has taken from a sequence.
- A replica's run can derive global rows from its tenants. Comparing the results cannot tell that from `SET salt = gen_random_uuid()`, whose replacement is intended.
  So the replica refuses a statement that has scanned a tenants' table before its first written row. The same check for a whole transaction would refuse the merge of duplicates above. A loop of statements is therefore [reported afterwards](bugs/migration-backfill-of-global-table.md).

## Cost

- A replica whose new schema cannot store an application's write, such as text for a converted column, stops until the home's run.
- A migration that inserts a global row with a random key, and references it, used to find the home's row if replication was faster than the migrator's start. It now ends in a conflict, and needs two commands.
- A migration that deletes referenced global rows only on the home stops the replicas that reference them.
- The first foreign key to a global table exists on the replicas before the home logs tombstones for it. A replica [runs its action](bugs/global-triggers-lag-behind-ddl.md) for a deletion in between.
- With global tables, the command ends after two cycles of each replica, or after 15 s if one has a conflict or no mover runs.
