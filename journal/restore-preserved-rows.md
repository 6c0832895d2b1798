# The remedy for a failed audit

## Problem

A failed audit kept the lost rows as text on the old cell, refused the revert and the purge, and left the repair to hand-written SQL.
That SQL fires the application's triggers a second time, ignores a remap, and cannot know whether the application has deleted a row since.

## Who writes

| Option | Outcome |
|---|---|
| The controllers | Not built. They carry no tenant data. |
| The command, as the application's role | Not built. Triggers would count each row twice. |
| The command, as an administrator | Not built. It would need both DSNs, the tenancy file and the mapping, and a way to learn that the reverse job has caught up. |
| **The reverse job, before a new audit** | Chosen. It has all of those. The command only reads the old cell, to show the rows. A confirmation passes through the authority as digests. |

## The proof

The reverse job replaces the old copy's rows of every key that the owner logs. So an old row that is older than the seal, by `xmin`, proves that its key has had no write, as long as the
audit's baseline says that no change was missed. Three things needed more:

- **The proof is as old as the last round.** An insertion and a deletion of the key in between leave no trace on the owner. So the transaction writes first, which locks the keys,
  and commits only if the proof holds after a later round. An update also requires the row version that it has read.
- **A parent's deletion logs no child that the owner lacks.** If the parent was inserted again, the child's foreign key would hold and its restoration would undo a cascade. A missing row therefore needs unchanged parents too.
  The old copy cannot tell that from an update, so the children of a busy parent need a confirmation. The root row is exempt.
- **The restoration is logged itself.** With a transaction per table, a restored parent would withdraw the proof of its children. So there is one transaction, which the audit's size limit bounds.

A confirmation is spent before the owner's commit. Otherwise a mover that dies after that commit would restore the row again, after the application has deleted it.

An old row can also change without a write to its key: a new row that takes its unique value evicts it. The first version of the test expected a refusal by the constraint, and got an unconfirmed key.

## Not done

A row that exists only on the owner is not deleted. The old copy has no row whose age could prove anything, and rows can reference it by now.
