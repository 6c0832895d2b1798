# Deletions of global rows

## A deletion made a move verify again

The cascade reached the move's copy, which lags. It can remove the children of a row that the owner has since given to another user, and no key of theirs is logged.
So the fence voided the verification, and with one deletion a day an 8-hour move could start over for good.

| Option | Why not, or why |
|---|---|
| Record the keys that the cascade changes, and copy them again | The descendants have no tenant once their parent is gone, a remap must be inverted, and the audit sees differences until the repair. |
| Delay the deletion until the copy has no reference | A paused move would stop the replica, and the copy can be on the home. |
| **Skip the copy's rows in a `BEFORE` trigger** | The copy stays the owner's state of one round, so verification, audit and remap need no change. It costs a row lock in each update of a table with `SET NULL`. |

The first design skipped unless the target had a drained attempt. That is wrong twice: the mark outlasts an aborted attempt, and a sealed source runs a cascade without logging it, so after an
unseal the target would keep the rows. The exemption is therefore a row that the mover deletes before each attempt, and inserts only inside a barrier with the source `exporting`.
Without the row the old behaviour applies. After a failed attempt it is inserted before the barrier closes, because the deletions that waited arrive just then.

`TestDeletionsKeepTheVerificationOfACopy` compares 3 chunks over a move and a revert, and 13 with the trigger disabled.

## Django's users

The home cannot run a `NO ACTION` check on other cells, and treating it as a cascade would delete what `PROTECT` keeps. So the refusal stays. Its hint now has all statements,
also for the tables that the new cascades reach. Django must leave the rows to the database too: its own cascade finds the old copies on the home, which the fence refuses until the purge.

## Found by an independent check

| Fault | Fix |
|---|---|
| Rows with a new unique value were deleted before the actions and inserted after them. A second `SET NULL` on one row checks all its foreign keys, missed such a user, and stopped the replica for good. | The actions come first. Only the rows that reference a deleted one are changed before them. Inserting early instead fails when a user takes the deleted one's address. |
| `SET NULL` violated a `CHECK` on a replica. | Any constraint that can refuse the NULL blocks the deletion. |
| A reload in replica role skipped the home's cascade, and ran the replicas'. | It is refused. |
