# A global deletion had another effect on a replica

**Found by** an independent test.

**Symptoms.**
- A soft-delete trigger kept an erased user's rows, and an audit trigger that reads `app.actor` stopped the replica.
- The home accepted a deletion that a deferred "last owner" trigger, or an append-only table with `SET NULL`, refused on the replica.
- A tenant's trigger that writes a global table passed preflight, and failed every insert after the move.

**Cause.** A tombstone had no settings. The home examined only the `BEFORE DELETE` triggers of its cascades, and only their own source. Preflight examined none.

**Fix.** `features/global/deletion_effects.sql` lists, from the catalog, every trigger that a deletion can fire, also through called functions and other triggers' writes.
The home refuses the deletion if one can raise an error or writes a global table. The tombstone has the custom settings that they read, and the replica assigns those. Preflight follows the same writes. A comment on the trigger lifts each refusal.

PostgreSQL cannot remove a custom setting from a session, and `''::int` fails where `NULL::int` does not. So the replicator reconnects before a deletion that lacked a setting which it has assigned.
The first version also repeated such deletions first within a batch, and assigned the home's database defaults. An independent test got a wrong owner and another cell's IDs from that, so the order stays, and a default is replaced by the replica's.

Rejected: refusing every trigger that reads a setting, which audit triggers usually do. Logging every setting that any function reads, which would store unrelated secrets.

**Open.** If a deletion lacks a setting that an earlier one of its batch has, its triggers read `''`. A write in dynamic SQL with a computed table name is not followed.

**Cost.** Once for each deleting transaction and table. On a loaded machine, the deletion of one user took 2.1 to 3.3 ms instead of 1.4 ms, and 5 ms with a trigger to examine.
An audit trigger with a `RAISE` for wrong arguments now needs the comment.

**Tests.** `internal/feature/global/deletion_effects_test.go`, and in `test/bugs/global-tables`: `global-deletion-loses-session-settings`, `after-trigger-of-cascade-stops-global-replica`, `trigger-that-writes-global-table-fails-after-move`.
