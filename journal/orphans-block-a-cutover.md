# Orphans block a cutover until they are declared

**Problem.** Without a foreign key, the children of a deleted parent have no tenant. A cutover between a parent's deletion and its reinsertion left them on the source.
The mover waited 5 s for the reinsertion, and 15 s in all, from a map in its memory. So a slower client, a restart of the mover, or a parent that was not copied yet still lost rows, and the two timers had needed two fixes of their own.

Up to the cutover, a slow replacement equals a deletion that leaves history rows. No timer can tell them apart, and `dangling: true` already says which of them the application means.

| Where the deletion is recorded | Result |
|---|---|
| By the mover, from the ended edges of the log | It knows a key's tenant only from the target's copy, so it misses a parent that was not copied yet. Only reasoned. |
| By the fence, in `cellshift.boundary_write` | The writer knows the owner and holds its write lock. The gate, the check in the pause and the pruning of those records exist. Chosen: the round loop loses its state for this. |
| Nowhere: refuse every orphan | It is complete, but scans each child table of the cell, and a neighbour's orphans block the move. Only reasoned. |

**Before the export.** A small tenant moves within seconds, so a replacement can span the start of its move. `cellshift.deleted_key` already had a row for each such deletion, with a digest, by which no index finds the children.
That row now has the key too, and a new move turns its tenant's into boundary writes. That takes one scan of a day's deletions.

**A row that follows its parent's deletion** was exempt from the wait for an absent parent, as a presumed history row. That was the same guess, and is gone.

**A wrong guess.** The record first looked like a part of the general path. But the shortcut admits an exporting tenant's deletion by itself, so it is in `log_ended_edges`, which both call.

**Cost.** A moving tenant's deletion of such a parent writes one more row, also under `dangling: true`. With 10,000 rows in one statement, three runs each, PostgreSQL 18 on a loaded machine, it wrote 859 to 929 B of WAL instead of 604, and took 157 to 172 µs instead of 115 to 123. Without a move it wrote 332 B instead of 295.
A job that always has a parent deleted before its children prevents the cutover until the link is declared.

**A remainder.** An orphan was not found if its parent was deleted more than a day before the move, or got another key before the move.
A preflight check that refuses every orphan of the source was built, and passed the script of the changed key. It failed 4 of 30 other scripts: an orphan has no tenant, so a neighbour's history row blocks every move,
and the only remedy, `dangling: true`, also ends the wait for the moving tenant's own parents. Recording a changed key as a deletion, and keeping a deletion while its children exist, would attribute the orphan. That was not tried.

## Every orphan is refused

The remainder was closed by the rule that had been rejected, because no record can attribute an orphan that precedes `cell add`. An application whose neighbours keep history rows needs `dangling: true` for its moving tenant anyway.
The keys in `cellshift.deleted_key`, and the records of children that were written before a move, are gone with it.

| Where the search runs | Result |
|---|---|
| Only in preflight | It misses an orphan between the preflight and the export, and one that a `TRUNCATE` or a dropped partition leaves later. |
| In a gate, before each attempt | Each attempt would read whole tables, and need an instant without any neighbour's transient orphan. Only reasoned. |
| Once in each run, beside the copy | Chosen. The fence attributes what follows the export, and DDL ends the run. Preflight reads small tables too, so that a move fails early. |

**Ranges.** The other scans of preflight use ranges of heap pages, between which an `UPDATE` can carry a row from an unread range into a read one. The search uses ranges of the link's column. That needs only its index, and one lookup for each distinct parent.

**Transient orphans.** A repeated search of a range counts only the absent parents that the first one found. Otherwise an application that always has some replacement in progress could never move.

**A session without a tenant** could write a child before its parent during the move, and nothing recorded that. It now counts for every exporting tenant.

## A foreign key counts only while it is known to hold

A review deleted a parent in replica role, and its child stayed on the source: the search skipped validated foreign keys, and the check of those keys only made the cell distrust them.

| Proof that a key holds | Result |
|---|---|
| None: search every link in each run | A small tenant's move would read every child index of a large cell. Only reasoned. |
| `has_replica_writes()` is false | One `move restore` would make all later moves read them. Only reasoned. |
| The stored check, with a count of the writes in replica role in its version | Chosen. A sequence shows an uncommitted write to every snapshot, and its lock shows that the writer is still open. |
| A count for each table | It would spare the other tables of a cell with a subscription, but needs a sequence for each table or a row for each transaction. Not built. |

The check had its own scan by heap pages, which could miss a row that an `UPDATE` moved. It now uses the ranges of the orphan search, so a link without an index takes one statement.
Deferrable foreign keys, which Django creates, had been covered by neither mechanism, and a parent with only such children did not report writes in replica role.
