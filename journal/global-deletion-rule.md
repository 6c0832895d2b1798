# A global deletion runs only foreign key actions

This replaces the scopes of global rows and the comparison of writes in [bugs/old-copy-refuses-global-deletion.md](bugs/old-copy-refuses-global-deletion.md) and
[bugs/global-trigger-write-from-foreign-rows.md](bugs/global-trigger-write-from-foreign-rows.md), and the announced reinsertions in [bugs/global-deletion-names-key.md](bugs/global-deletion-names-key.md).

## The problem

Every cell repeats a deletion with the global table's triggers. Such a trigger can join any tenants' rows, so its result depends on which tenants share a cell.
Five rounds of fixes had added a parser of sources, counts of local scans, skipped writes, and a comparison of writes between cells. Three known issues remained:
a lost write that differs only in a text value, a cutover that never comes under a trigger with `RETURNING`, and an `ALTER TABLE` that fails after a deferred trigger.

## The rule, and how it is enforced

A trigger of a global table may not use a tenants' table. A trigger of the tenant's own rows may, so counters and logs keep working there.

| Option | Result |
|---|---|
| Search the trigger's source | It misses computed names and other languages. It also refuses a function that serves `UPDATE` and `DELETE`, and writes tenants' rows only for the former. |
| Refuse in the fence's row trigger | The home often has no matching row. It would accept the deletion, and a replica would then have to stop. |
| A statement trigger on every tenants' table | It sees an `UPDATE` without a match, but costs every write a `WHEN` clause, and misses `FOR member IN SELECT ... LOOP UPDATE`, whose loop is empty on the home. |
| Compare only `pg_locks` before and after | The cascade, or an earlier statement, already holds those locks. |
| Fire the trigger only on the home | Its work on other cells would be lost silently. |
| **Compare the session's counts of scans, insertions and locks before and after the triggers** | Chosen |

Reads count too, which makes the home's verdict hold for every cell: until its first use of a tenants' table, a trigger does the same wherever the tenants are.
The first version had no locks: `UPDATE org ... FROM deposit` never scanned `org` on a home without deposits, and then stopped a replica.
A subtransaction's rollback does not lower the counts of scans, so an exception handler hides nothing. PostgreSQL's own triggers for foreign keys fire among the application's, in the order of
their names. So the check has one pair of triggers before `RI_ConstraintTrigger_*` and one after, each only if the application has a trigger there.

Wrong guess: that this could replace every search of sources. `SET CONSTRAINTS name IMMEDIATE` runs a deferrable trigger without its enclosing ones, and the home has no rows for another cell's `local` table.
Those triggers, and one that is too new to be enclosed, are still judged by their source, now only for written names and `EXECUTE`.

I also tried to delete the scopes of tenants' rows. Without them, a counter's trigger on a cascaded row of an old copy is either refused until the purge, or admitted together with a neighbour's write to that copy. They stay.

**Cost.** A global table with a `DELETE` trigger pays two counts for each deleted row. With 400 tables and 1,200 indexes, one count took 2.1 ms of CPU on a loaded machine, of which `pg_locks` and the counts of scans took 0.7 ms each. A table without such a trigger pays nothing.
The comparison's trigger on every owned table is gone, and so are the coordinator's sessions on every cell.

**Limits.** A trigger that uses a tenants' table only if a cell has certain `local` rows passes the home, and stops that replica.

## A trigger without one known tenant writes no copy

On a replica, a statement trigger could write any fenced copy, since it can fire before the fence sees the copy's rows. A test credited a moved tenant for a neighbour's cascaded row, and the owner never got that write.

| Option | Result |
|---|---|
| Admit it on the copies that the transaction has changed, as the home did | It loses the same write whenever the user is in both tenants. |
| Admit it if the statement has only one tenant's rows | A replica deletes a batch in one statement, so an ordinary counter would stop it. Only reasoned. |
| **Admit nothing, and let the home refuse by the trigger's source** | Chosen. A row trigger does the same work. If the search of the source misses a write, the replica stops and loses nothing. |

A statement that a row's trigger runs inherits that row's scope, so the statement triggers of the tables that a counter writes keep working. A row trigger with a transition table is refused like a statement's.

**A row whose parent is gone** had the scope of every copy that the transaction had changed, and lost the same write if the user was in both tenants. Refusing its triggers would refuse ordinary counters.
My wrong guess was that its tenant needs a record of each deleted parent, whose own triggers can fire later. But a cascade's `AFTER` triggers fire at the end of the outermost statement, and a `STABLE` function has that statement's snapshot, with the parents.
So the opening trigger is `STABLE`, and that scope is deleted. A `BEFORE` or deferrable trigger of such a row has a later snapshot, and is refused like a statement's.

After a purge, a trigger's write to another tenant matches no row, as in any request that spans two cells.

## A deleted key stays reserved

A reinsertion waited for every replica, or announced itself through three sequences, an advisory lock and a flag on each replica. A failover can undo what a replica has reported,
so each restart also set that flag, and a replica that could not reach its home refused all cascading references.
Now the home refuses a deleted key for the 30 days of its tombstone. Generated keys never recur, and `release_global_keys` serves natural ones.

A hash that only caused a short wait now causes a refusal, so two shortcuts had to go: all values of a type without a hash function shared one hash, and so did equal numbers in the primary key and another referenced column.
A replica's reference to a global row no longer reads a sequence, and an idle cycle has one query less on the home.

## The log has an identity

A replica that was restored from before the home had changed and changed back saw only a wrong checksum, took its old rows for commits that the home had lost, and inserted them there.
Each log now has a random identity, which the replica stores with its position. With another one, the replica joins again, and its surplus rows are conflicts. Logs and backups of format version 5 share one fixed identity, so the upgrade causes no comparison.

## A promoted copy is checked

An exempt copy lacks the actions of the deletions after its owner's last round. Running them at the promotion was rejected before, since a lagging replica also lacks parents.
So `move revert --accept-lost-writes` refuses, names the values, and prints the statements. It ends the exemption before its second check, so that no deletion falls between the check and the activation.

## A released key and a replica's standbys

`release_global_keys` first trusted a report of the replica's primary, and left the standbys to the operator. After a release and a reinsertion, an asynchronous failover repeated the deletion, which removed an acknowledged reference to the new row.
Now a replica reports a snapshot only when every host in its DSN has received the WAL that applied it. The check runs in the background, because it can take a second for each slow host, and a stopped host counts as lacking the WAL.
The function warns about the keys that stay reserved. An error would roll back the release of the others, so a table with steady deletions could never release one.

**That fix failed once in CI, and lost the row.** The suspects were the check of the standby's position and the script's reload of `primary_conninfo`. Both were right.
The release asked whether any row of `cellshift.global_replica` lacked the deletion, which an empty table satisfies. A replica got its row from the controller's loop, once a second, or from its first report.
That report had followed the first synchronization at once, and now waited for the standby, so the fix itself had opened the window.

| Option | Result |
|---|---|
| Write the row in `cell add` too | It is a third writer, and a new global table or a new home starts with an empty table again. |
| Wait for every cell in `cellshift.known_cell`, with or without a report | Chosen. That list does not depend on global tables, and the second list's maintenance, a statement on each cell every second, is gone. |

A replica's session adds its own name before it reads a row, because `cell add` skips a cell that does not answer. A confirmation adds the names that a restore has removed.
