# Global tables

## Problem

One user in two organizations blocked both from moving. `synchronized` copied such a user because the tenant referenced it, and left
the credentials, which reference the user, on the source: the move passed its audit and nobody could log in. It also left every later
change to the application.

The first fix refuses a copied table that has children. A table counts as children if no reference leads from a tenant to it, or if its
foreign key cascades. That cannot recognize children that a tenant also references, so it is no remedy for users.

## Why not a subscription

The plan was PostgreSQL's logical replication. One script on two servers, with PostgreSQL 15 and 18, showed:

| Check | Result |
|---|---|
| `synchronous_standby_names = '*'` and no standby | The subscriber is `sync`, and a commit returns. A home's failover would lose acknowledged writes of all its tenants. |
| A commit that waits for an absent synchronous standby | The subscriber shows the row and the home does not. A replica can be ahead of a promoted standby even under synchronous replication. |
| A deletion whose foreign key on the subscriber cascades | The child stays, and dangles. |
| The cell's role creates the subscription | Refused. 15 needs a superuser, as whom a table owner's code would then run. |
| The subscriber already has a row (read on 15 only) | The table's synchronization fails on the key, so nothing native repairs a replica whose slot is lost. |

Not run: before 17 a failover loses the slot, and each replica's slot decodes the home's whole log, which is the crowded cell's.
The comparison, the referential actions and the wait for a new row would all have been ours anyway.

## What was built

A trigger logs keys in a table, and a mover applies the current rows between two snapshots, as Londiste's queue does. The log is ordinary
data, so it fails over with the home, and a snapshot never shows a commit that waits for its standby.

| Question | Rejected | Chosen |
|---|---|---|
| What to log | Row images: nested triggers can log two versions out of order, and the log would hold password hashes | Keys. Deletions of referenced rows are marked, because a key that is deleted and inserted again must still cascade. |
| A position | A version that a writer on the home assigns: rows that are read later are newer than it | The snapshot, with the exclusive or of random tokens. It detects pruning, lost commits and reused transaction IDs alike, and a replica can test without the home whether it contains another's position. |
| Pruning | By the slowest replica: unbounded | By age and count alone |
| A row that only a replica has | Deleting it | Merging it into the home, at first and after lost commits. Otherwise it is deleted only if unreferenced. |
| Exchanged unique values | Delete and insert under a table lock, which an always-open transaction starves | Delete and insert without one. The waiting trigger looks again and locks the new row before the foreign key does. |
| Waiting for a new row | Synchronous commit to all replicas; a request through `nextval`, which changes the session's `lastval()` | A cycle counter that the mover advances |

## The cutover

"The target is as new as the source" is not enough. If the target applies a deletion first, the final round can write a child of the deleted row, and the sealed source's
cascade is never logged. If the source applies it first and the key is used again, the target's late cascade deletes a valid child. So an attempt starts only when
both cells have the same deletions, and holds further ones back. With the wait after the seal removed, `TestCutoverWaitsForTheTargetsReplica` fails.

## What went wrong

- The counters were unlogged sequences. On PostgreSQL 15 the promoted standby answered `bad magic number in sequence`, and a revert never finished. They are logged now, at about ten small commits a second on each replica.
- A merge in replica role skipped a deferrable unique constraint, and put one address on the home twice. It now checks those constraints itself.
- The first cutover test passed for another reason: an earlier cascade aborted the attempt.
- The first workload inserted a deleted key again, which the checker's model excludes. It reported that as a duplicate write.

## `synchronized`

A new file cannot have it. A stored file keeps its behaviour, so that a paused copy, an abort and a revert still work, but no forward move cuts over under it.
Little code went with it: an immutable table needs the same refresh of copies after DDL, and after it was `shared` in mid-move.

`global` does not serve a table with a foreign key to a tenant's rows, or one that must commit together with a tenant's write. `synchronized` served neither correctly.
The GitLab example now says `shared` for those tables, and was not run.

Not measured: lag and throughput under load, the triggers' cost, and more than three cells.
