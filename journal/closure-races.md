# Closure against concurrent writers

The first closure gates ([closure.md](closure.md)) left four windows. Each has a test that failed, or that shows the write accepted, without its fix.

## A round deletes a row that a neighbour references

Rounds run in replica role, so the tenant's own DELETE left a resident's foreign key dangling on the copy's cell. It happened during an import too.

| Option | Result |
|---|---|
| The fence refuses every new reference to a fenced row | Not built for foreign keys. It adds a parent lookup to most of the neighbours' inserts, and misses `local` tables and references from before the import. |
| Search for referrers of every replaced row | Not built. Each update of a project would read all of its children. |
| Save the deleted keys in a transaction-local setting, and search only for those that were not inserted again | Chosen. The search is a `DO` block in the commit's round trip, and PL/pgSQL plans a statement only when it reaches it. |

The job retries instead of failing. A reverse job that ends runs the deletion of dangling rows, which could then delete the same row; that deletion has the check too.
Declared references are exempt: had the tenant stayed, its DELETE would have left them dangling as well.

## A `reference` row changes after the scan

These tables have no fence, so no round sees the change. The scan now remembers what it found equal, and the drain compares that again on both cells,
beside the final round. That made the shortcut for equal tables a cost of the pause, so its limit fell from 16 MiB to 128 KiB; a larger table is compared by the
tenant's keys. The pause takes 2,000 keys, and the last gate all that are remembered. The limits are estimates; the pause was not measured with them.

## A declared reference races with the purge

Such a write takes no row lock, so only the fence can order it with the DELETE. While a cell has an import, the fence looks up the owner of the
referenced row. The purge already waits for the transactions from before its import, and its uncommitted DELETE leaves the row visible, so the
write is either seen by the search or refused. References with a foreign key pay nothing.

`local` and `reference` tables had no trigger, and so kept the window. One that declares such a reference now gets a trigger with only this lookup.
A table lock in each deleting transaction was rejected: it stalls a job queue for the whole purge, and the waiting INSERT then dangles anyway.

## An old ID after a remap

| Option | Result |
|---|---|
| Refuse every write of the tenant's session to another tenant's row | Not built. It refuses sign-ups and transfers, and misses the tenant's own row with a stale foreign key. |
| Refuse only while the row with the new ID exists | Used for shared rows, which have no owner. For owned rows it would accept the ID of a row that was deleted since. |
| Refuse an ID in the old range that selects or names another tenant's row | Chosen. The tenant's own IDs have left that range. |

Reads cannot be refused by a trigger, and remain.

**Wrong first version.** The guard swallowed errors of its SQL, to survive migrations. That hid a collation conflict, and so accepted every write to a
shared table. It now evaluates the rebound SQL instead, and fails if that does.

## What concurrent writers found

The boundary oracle now has one writer for each of its three tenants, and a fault that races with the cutover. In its first run, 2 of 14 seeds failed in preflight:
a shared row that was inserted between the assignment and the closure scan counted as a row with no tenant. Preflight now assigns and scans again, and keeps such a
finding only if both scans have the row. The cutover's scan catches one that this misses. Seeds 0 to 203 then passed, with 224,582 concurrent commits.

## A lost write to an imported child

`TestAssignmentsSurviveAMoverFault` lost one increment of a token in 3 of 42 runs at a load average of 60 to 100, also without the changes above. I first searched
the source's assignment protocol, and found nothing. All three losses were in a child table, never in its shared parent. A round commits each table separately, so
a child can be on the target before its parent. The fence looked up the import's record of an absent parent only for a rule without a foreign key, on the
assumption that the key refuses such rows. It refuses an INSERT, but not an UPDATE or DELETE of a row that the mover wrote in replica role. So a direct connection's write was
acknowledged, and the next round replaced it. During an import, an existing row without an owner now gets its claimant, in one snapshot.
The same test then passed 72 of 72 runs, at a lower load average.
