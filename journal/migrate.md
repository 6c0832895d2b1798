# Migrations while copies exist

## Problem

With dozens of moves a week every cell holds a fenced copy. `UPDATE orgs SET plan = 'free'` was refused on each cell, and with
a filter on `is_owned` the following `SET NOT NULL` failed on the copy's rows.

## Who may write a copy

| Option | Result |
|---|---|
| Run the migrator as the mover's role | It would own the new tables, and get a password that no response holds. Not built. |
| A setting that any session may turn on | A pooled session could keep it, and a stale router's write would be accepted. Not built. |
| A random ID in a table of each cell, presented through `PGOPTIONS` | Chosen. It is checked in `lock_tenant`, only for a write that would be refused, so other writes pay nothing. |

The write adds a row to `cascaded_change`, which already voids a copy's verification and explains its audit. It locks the
ID's row, so the end of the migration waits for a killed migrator's open transaction, and no unverified change can commit
between a drain and an activation.

## Why every move pauses

The first plan only voided verifications. Two orders break that for a migration that changes data and no schema:

- The target is migrated, the tenant is repaired from its unmigrated source and flips, and then the source is migrated. The tenant has missed the migration.
- The owner is migrated, its new rows reach the old copy, and the copy's own run inserts them again and violates a unique index.

So the authority holds one record that pauses every replication. `PrepareCutover` is guarded by its revision, which adds no round
trip. After a failure the record stays, because the first order is then still possible.

# Deleted tenants

Fencing the key on its cell would need a wait for open sign-ups and an undo, and a wrong guess would refuse a live customer's writes.
`tenant delete` instead changes only the authority: the record keeps its cell and epoch, and loses its route. A root row that appears
later restores the route, so no race can strand data.
