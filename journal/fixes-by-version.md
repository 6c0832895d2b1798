# Fixes by version

The [changelog](../CHANGELOG.md) has the upgrade steps and the changes of behaviour.

## Unreleased

Lost data and wrong answers:

- After a purge, the old cell accepted a departed tenant's rows from a load with `DISABLE TRIGGER ALL`.
- Sessions without a tenant read old copies, and their writes without a match succeeded.
- PgBouncer's transaction pooling passed one client's tenant to the next.
- A standby whose clock was ahead admitted a direct read of a purged copy.
- A commit whose wait for a synchronous standby was cancelled counted as durable, and the route flipped.
- Immutable rows that a tenant had only read or deduplicated stayed on the source, as did the children of a parent that was replaced across a cutover.
- A global replica applied commits that the home could still lose, and a restored one revived deleted rows. A read of a global row could go back on a router that had missed a cutover.
- `nextval` returned another cell's IDs after a reset, past a share's end, or from a new sequence. A move could make IDs decrease, or pass 2^31 beside an undeclared `integer` column.
- A new sequence gave the cells equal IDs, as did `ADD COLUMN ... GENERATED AS IDENTITY`, and one for an existing column could issue an ID that another cell held.
- Two cells could accept one chosen tenant key, or one that another cell's sequence issues.
- Children whose parent was deleted or got another key before a move stayed on the source, as did rows that had skipped their foreign key.
- A source that was restored during a move could lose a row at the flip, or let a tenant move with a reference to another tenant. A target that was restored twice could lack a replicated change.
- A cell that was restored to the seal of an aborted attempt accepted writes of the `shared` rows that the tenant referenced later.
- A table's owner could run code as Cellshift's role, and in a superuser's write.
- `current_query()` showed the router's guard. A listener could take its own notification for another session's, and a procedure that outlasted a cutover notified the old cell.
- A renamed table, view or type changed the OID that routers show.
- A trigger that a global deletion fired could write a moved tenant's old copy for another tenant's rows.
- A restored source accepted writes of a departed tenant's `shared` rows while that tenant's owner was silent.
- A standby read of a new sequence could show a position that was up to 32 too high.
- A migration's `tenant` sequence repeated numbers on an old copy, or returned after it was dropped.
- JDBC could get wrong column names, or update another column, after a move.
- A pooled connection lost a used random seed, and a setting whose name came from a table.
- A pooled connection lost a session advisory lock that dynamic SQL had taken, gave its seed of `random()` to the next client, and showed another client's custom setting as `''`.
- A cutover could follow a failed `move cutover --timeout`.
- The hint of a refused global deletion proposed a cascade that deletes the tenant.
- Routers connected with `sslmode=prefer` to a cell that was added with a stricter mode, and misread PgBouncer's users file.
- After the target's transaction counter had wrapped around, a move could delete a resident's `shared` row, or fail on a healthy one.
- DDL that spanned a cutover stayed on the old cell, as did a load that disabled triggers during the freeze.
- A login event trigger made a move round floating-point values, and routers discarded its settings. With `event_triggers = off`, the old cell accepted writes to a new table.
- `cellshift migrate` replicated the migrated home to unmigrated cells, repeated a write on the home for each cell, and discarded its standard input. An aborted isolation registered a cell that had missed a migration.
- A `local` table that became a partition during a move was not copied.
- After a change of tenant, a standby read missed the client's own write, and a committed write was repeated. `53200` and `40001` could follow a commit.
- An unnamed statement changed its types between backends, and a repeated request read the `currval` of its refused attempt.
- The Django and Rails recipes could use a connection of another tenant.
- `cell remove` dropped preserved rows, and a backup of an emptied authority replaced a good file.
- `cell add` sent a cell's stored password to another server, and its dry run took the fence from the registered role.
- A purge deleted the rows of a `local` table that a migration had attached as a partition. A reverted rename of columns, or a partition that existed only briefly, left wrong rows in a verified copy.
- The deletion of a global row, and a write in replica role, changed the session's `lastval()`.
- A hand-over reset an extension's setting that a function had made.
- A renamed table's sequence, or a nearly exhausted one, repeated IDs. A client that allocates IDs in blocks used up its sequence.
- The audit log showed an unfinished call as `ok`, and an audit without rounds passed unequal copies.
- A reverted swap of two tables' names lost a row, and a full cache hid a changed `local` row at a cutover.
- A stalled `restore` overwrote a later one, a controller's disk from before a restore counted as current, and a rollback forgot a former cell.
- A delayed statement of an abort hid a cascade from the next move. A forced removal served an outdated copy.
- The old cell did not preserve a migration's values, or the `immutable` rows that a restored owner had lost.
- Shares exceeded formats and partition bounds, overlapped after a recovery, and made a remap shift their IDs. A failed revert revived a `tenant` sequence.
- A global deletion skipped a new foreign key, or lacked its session's settings on a replica. A replica's run of a migration could truncate tenants' tables, or leave references to replaced rows.
- A failed `tenant create` let a second cell accept the key.
- A routed client was granted an advisory lock on the old cell, and an idle listener without controllers missed a move. A `direct` client's timeout exposed an unreplicated commit.
- Without the origin functions, a purge deleted the tenant from a consumer that merges cells.

Outages and hangs:

- After an abort or a purge, the next move to that cell could verify in quadratic time.
- A login trigger that writes, a read-only default, or an implicit cast from `uuid` or `integer` to `text` blocked a move. `timezone` in a DSN caused false mismatches.
- A `NOT ENFORCED` foreign key refused global deletions.
- A dead router delayed a cutover repeatedly while a controller was slow, and a paused move showed its last retry.
- Behind 200 routers a cell collapsed without a move, because routed requests read its lock table and each router analysed its code.
- Routers' reports multiplied at a slow controller.
- The mover's `ANALYZE` lowered the residents' statistics, and the tenant lacked statistics at the cutover.
- A neighbour's write failed with `40001` instead of waiting for a cutover.
- `cell prepare --restore` skipped a former primary, and `move plan` passed a target whose free space was unknown.
- A slow round was interrupted by the mover's own timeouts, or applied twice. One slow table, or a slow disk, prevented a cutover.
- Any DDL discarded a move's unfinished chunks. Grants, new partitions, unused tables and a neighbour's `TRUNCATE` now restart nothing, and a new column repeats only its own table's verification.
- Counters on large rows, an HNSW index or a continuous bulk job prevented a cutover, and a bulk write delayed the cell's other moves.
- A `pg_dump` of the target kept a move from building its deferred indexes. pg_repack and pg_partman failed beside an import or an old copy.
- The throttle took the dirty pages of the source's clients for the move's, and slowed a copy to a few MB/s.
- An isolation level after `LISTEN` or `NOTIFY` failed through a router.
- Idle listeners exhausted their tenant's part of the pool.
- The replication of global tables stayed on a mover that could not reach a cell.
- The end of a cell's last export dropped the slot of a move to that cell, whose reverse replication then verified the whole old copy again.
- A coordinator or mover that could not reach a cell kept its work, and one job's panic stopped all movers.
- A long error, a restored external etcd, slow logins, a hung target, or an asynchronous failover with two moves could hang a move.
- A restarted global replica refused cascading references while it could not follow its home.
- `BEGIN; LOCK` failed on a router without controllers, and `set_config` while the default cell was down.
- A retransmitted call could resume the moves while `cellshift migrate` was running.
- A move that had filled its target could leave the volume full.
- `--on-collision isolate` failed on a target with `pg_cron`, and preflight for a table with several rules and a dangling reference.
- Reverse replication and reverts filled their cell, and a job repeated a statement that crashed one.
- A large spool, a failing virtual column or a neighbour's `TRUNCATE` kept an abort, a purge or an audit from ending. A dropped remapped table prevented a revert.
- A silent replication stream stalled a move, a mover took a standby's WAL sender, and each restart copied all `immutable` rows again.
- Half-open connections ended the controllers' quorum, and a lack of file descriptors a controller. Clients stayed on one that refused their token.
- `COMMIT PREPARED` and idle prepared statements starved a router's pool. Routers ignored a primary with an earlier timeline.
- A bulk update of global rows blocked references to them, and a widened global key broke open connections. A rule with 50 columns failed `cell add`.

## Fifth version

- An index that is no B-tree, or a partial one, missed rows after a cutover if its function depended on a parameter of an extension. Such a move is now refused.
- The check of a B-tree that depends on a setting accepted a wrong entry if another row had that value.
- In an isolated cell, a `local` or `reference` row could reference another built-in row than on the target. Such a move is now refused.
- A subscription stopped at a row of the root table, and during an import at a row with an absent parent.
- Rounds that deleted many parent rows, or many rows of a table without a key, were needlessly slow. A move at `ready` whose round is slow now says so in `waiting_for`.
- A child that preceded both its parent and the move stayed on the source. A cutover now waits for the parent of such a row of the last day.
- An unreferenced row stayed on the source if it was `immutable` and deduplicated under a generated key, or `shared` and moved between partitions. Writes to such tables are slower.
- Without event triggers, a purge deleted a new table's rows that the owner lacked. It now compares the copy with the owner, and preserves them.
- A copy kept a `shared` row that was deleted while the mover assigned it. Its freed keys were refused to neighbours, and a migration could not change its keys.
- Two copying moves blocked each other after an exchange of parent rows.
- A transaction without a tenant that had used more than 32 `shared` rows delayed a cutover. It now gets `40001` if one of them has left by its commit, or after `RESET ALL`.
- A restored source repeated the numbers of a departed tenant's sequence. A routed `SELECT *` or view that spanned a cutover saw a `tenant` sequence at its maximum; a check of the owner now follows it.
- Inserts after a reset of a sequence, as by Django's `loaddata`, got another cell's IDs. A new trigger, which `DISABLE TRIGGER` and replica role do not stop, returns the sequence to its share, also a renamed or recreated one, for about 3 µs per `INSERT`. The upgrade briefly locks each table with a sequence to create it.
- A failover during a grant of sequence shares made inserts fail with `2200H`. An exceeded share gave `22023` after 2^31 transactions. `setval(..., false)` on an idle target prevented a cutover.
- Opposite moves that waited for users of a sequence with `CACHE` used up `integer` ranges.
- A `tenant` sequence stayed behind if a session without a tenant created it across the cutover. The cutover now waits for it, a cell with the old copy creates it exhausted, or exhausts it at the end of `cellshift migrate`, and a purged cell refuses it with `40001`.
- In a recovery without a backup, a restored cell served a departed tenant. A restarted cell's tenants now have no routes until every cell that a registered one has recorded is added, also an empty one.
- A router wrote to a source that was restored between a cutover's seal and its activation. If a source restarts during an attempt and has no seal, routers now refuse it until that attempt ends; without the controllers, they refuse only the moving tenant.
- The `direct` package did not retry a writer that a cutover had cancelled. It now retries any session that is terminated before its `COMMIT`.
- A frozen tenant took all connections of the `direct` package. After 100 ms its writes now wait between attempts, and can resume 100 ms later.
- A restored source accepted writes of a departed tenant's `shared` rows. Its confirmation now searches for them, and makes those [read-only](../docs/recovery.md#a-restored-cell) that a purge must not delete.
- A routed query that waited for a lock across a cutover read a newer global row than the next one. A request that outlasts a cutover now ends when the new owner's global tables are current.
- A transaction's wait at a cutover shortened its later requests' waits for global rows.
- During a recovery of the controllers' data, a global key could be inserted again before an unregistered cell had its deletion, which later removed that cell's new references.
- A handler in a `DO` block hid a refusal if the block was in an SQL function or an escape string.
- `cell remove` left the cell's role while an isolated tenant's database existed beside it.
- An isolating move ignored the target's `--capacity`, or failed for the lack of one. Isolated databases now count against it.
- One lost connection of a controller failed a move at its start.
- An isolated cell that was added again could be filled by a drain or a rebalance.
- `cell list` reported a missing route for up to 30 s after its remedy.
- `cellshift migrate` skipped a cell whose `cell add` was unfinished. It now refuses to start.
- An isolating move could start onto a copy whose audit had failed.
- The webhook got no event for a move that `cellshift restore` had marked as failed.
- A cutover passed an open deletion of a `reference` row on the target, and the tenant's open `CREATE SEQUENCE`. It now waits for both.
- A child that the tenant wrote before its parent stayed behind. A cutover now [waits for that parent](../docs/references.md#rows-without-a-tenant). Every cell records the deletions of parents without a foreign key, which costs each about 20 µs, and admits their history rows after its first move.
- Children without a foreign key stayed behind if a cutover fell between their parent's deletion and its reinsertion. The cutover now [waits up to 5 s](../docs/references.md#rows-without-a-tenant) for it, and up to 15 s for a tenant that keeps leaving such children.
- A cell that was restored to a time before a change of the global tables' home inserted deleted rows on the new home. They are now [a conflict](../docs/global-tables.md#failures).
- After a conflict, a replica of the global tables waited four times as long as its session had lasted before it tried again. It now waits a minute at most.
- An `immutable` row stayed behind if the tenant's `INSERT ... ON CONFLICT` found a neighbour's. Each insert of a tenant into such a table costs about 100 µs more, and evaluates the functions of its unique indexes and generated columns again.
- A migration of a global table could block that table on a replica for 5 s, and a throttled purge could stop a replica.
- A single read on a standby that spans a cutover gets an error, and keeps its session.
- A routed read of `last_value` that spans a cutover is replayed, instead of returning the sequence's maximum.
- The guide's Rails code keeps a cutover's `40001`, and its Django router saves sessions on the home.
- A move or a revert took a neighbour's `shared` row that reused a key of the tenant, or whose transaction had only locked the tenant, and the purge deleted it.
- An unreferenced `shared` row stayed on the source if it preceded `check_owner`, or changed its key twice. Inserts without a tenant now have a deferred check.
- A restored cell served a departed tenant whose owner had been removed. A target that was recovered to a time inside its cutover was activated without the tenant's sequences.
- The package `direct` hung on a silent primary after a failover, and failed under a `DateStyle` other than ISO.
- User-defined types have the same OIDs on every cell and router, also in catalog queries. After a move, drivers returned their values as strings, or decoded them as another type.
- A client that connected after a migration could run another client's prepared statement from before it, and store a rounded value or another enum label. New clients now cause more `Parse` messages.
- With standby reads, a write after `COMMIT` in one query string or pipeline ran on the standby, where it failed, or an exception handler hid its loss.
- With standby reads, a sequence's `last_value` was up to 32 too high. Inside a standby's transaction, such a read now fails once with `40001`.
- A router lost cancel requests that arrived just before their statement began. It now repeats them for 1.5 s, unless the running statement has received one.
- If a transaction's first statement was cancelled while it followed its tenant to the new owner, a router ended the transaction instead of failing it. Its later statements then committed by themselves.
- A routed procedure or string that had committed a part could get `40001`, as for a global row that had not arrived, and a retry repeated that part. It now gets `55000`.
- After a move, JDBC's updatable `ResultSet` wrote another column if a table OID meant another table, or other column numbers, on the two cells.
- A router without controllers did not follow a moved tenant for requests that name it, or for transactions that begin with `LOCK`.
- The guide's Rails code lost its tenant when ActiveRecord reconnected, or replaced its connection after a `40001`. Copy [that code](../docs/applications.md#naming-the-tenant) again.
- Through a router, a session's own notifications have the process ID of its login, and a committing `CALL` can follow `COMMIT` in one pipeline.
- With standby reads, `SELECT *` from a sequence, or a view of one, showed a position that was too high.
- The documented change of a password locked a router out if its users file had the old one as text.
- A write's waits for a global row and for a router's memory count towards its 5 s around a cutover. On a cell with global tables, so does the run time of a refused attempt.
- A write's waits in a router share one limit of 5 s around a cutover, and on a router without controllers. It now fails with `40001` where it could wait 30 s for a pooled connection.
- The first read of a custom setting no longer gives `''` after another client's `SET LOCAL`. In an open transaction it fails once with `40001`.
- A restored cell briefly accepted writes of a tenant that had signed up after its backup and then left.
- After a restore of the authority, a move onto an old copy skipped that copy's audit, and could delete a row's only copy.
- A cell that was unreachable during `migrate --end` kept the migration open, and its own values in global tables.
- `cellshift migrate` failed with Alembic, and reported success when its command had used a router. A router now refuses such a connection unless it names a cell.
- `rebalance` counted rows older than 2^31 transactions as recent writes.
- Without event triggers, an empty column with the owner column's name let the old cell accept a departed tenant's writes. They now fail with `55000`.
- After a restored dump or 2^31 transactions, `move restore` and a returning tenant took changed rows for unchanged ones. A restored dump also lost the records of writes that a cutover must check.
- A source that was restored between a cutover's commit and its activation accepted writes that were then lost. It now stays unconfirmed until that cutover ends.
- An aborted move back to the previous owner ended the copy audit, so a later move left a copy that only a waiver could purge.
- A purge after `cellshift restore` no longer trusts the waiver of an earlier move.
- Without controllers and movers, a router also ends the pause of a tenant that has only direct clients.
- A hung mover's reads release their locks and snapshots after 5 s.
- A global deletion's trigger silently lost a write to a moved tenant that it had derived from another tenant's or a `local` row. The deletion is now refused, or the write is kept as [a conflict](details-of-tenancy.md#writes-that-the-owner-lacks), which an outdated old copy can also cause.
- The deletion of a global row failed with `42703` after the rename of its key column.
- A routed `CALL` or `DO` that outlasted a cutover read a newer global row than the next request. Its response now waits for the new owner's replica, or becomes `08007` after 5 s.
- After a replica's failover or restore, a repeated global deletion removed new references to a reused key. From each start of a replica until its first synchronization, new references to global rows with `ON DELETE CASCADE` or `SET NULL` now wait, and fail with `40001` after 5 s.
- Global replicas continue while the authority is empty or its etcd is full.
- `tenant create` refuses the key of a cell that a recovery has not added yet.
- A primary that returns as a standby loses Cellshift's slot.
- The references of an immutable row that the tenant had created but not yet used were not checked.
- `--on-collision isolate` reused the outdated database of a removed cell. The move now fails until you rename, drop or add that database.
- A move left behind an `immutable` row of its tenant whose unique value the target had. It now fails. So does a revert, until you follow the printed remedy.
- A renamed enum or label, or a parent column that became text, failed writes until the next reconciliation. A migration could not renumber a copy's parents under a deferrable foreign key.
- The fence refused a tenant's history row in a transaction after its parent's deletion. On a cell that a tenant has left, it now stores such deletions for a day.
- A neighbour's transaction with more than 32 `shared` rows, or with immediate constraints, delayed a cutover. It is now checked at its commit, and gets `40001` if the move has taken one of its rows or keys.
- A neighbour's snapshot from before a seal could not delete a parent and then its children.
- An immutable row that was inserted after its reference stayed on the source.
- A cell that was created during `cellshift migrate` missed the migration. Isolation now waits for it, and a run fails if a cell was added meanwhile.
- An index whose function depends on the clients' settings missed rows after a cutover. A cutover now checks every row of an index that calls the application's functions, which reads its table once more, and waits until you [set the parameter on the function](../docs/values.md#indexes).
- A slot exceeded a small WAL budget under a steady load. It is now dropped earlier by its growth of the last 2 s, at 45% at the earliest.
- A move failed after 30 s if its tenant took a parent row from one that was still being copied to the same cell. It now waits.
- `--on-collision isolate` failed for the documented role without superuser.
- A tenant could cut over to a resident's `immutable` row with its key, or without a row that a concurrent move had left incomplete.
- Two concurrent moves could commit the same value of a deferrable constraint. Their transfers of such a table now commit in turn.
- A move adopted, and then changed, a `shared` row that a resident had created. That is now a collision.
- With TLS to a cell, a mover read under 1,000 log messages a second, so a busy tenant never cut over.
- A `tenant` sequence that was dropped after a move returned, exhausted, with the tenant.
- An `ENABLE ALWAYS` trigger that was added during a move left duplicate rows, and one that was added after it fired in the purge. The copy is now verified again, and a purge or an abort waits until the trigger has the default mode.
- An abort left the tenant's changes in the target's adopted `shared` rows, such as seeds. It now restores them, unless an earlier release has changed them.
- An `ENABLE ALWAYS` trigger that existed for under a second left its writes in the copy. A write to its table now rolls back, and the job and its audit wait until the trigger has the default mode.
- After a restore of the owner, a round overwrote a lost write before the audit had stored it, and a purge deleted one if reverse replication had ended. The copy is now compared first, which takes one more read.
- After `cellshift restore`, a move onto the older of two old copies ran no audit, and a backup's failed audit blocked the purge of a later copy.
- A foreign key dangled after a deletion of a `reference`, `local` or built-in row that was open across a cutover. With such a foreign key, the pause takes two to four more round trips, and Cellshift's role needs `UPDATE` on a referenced `local` table.
- A B-tree missed rows after a cutover if its function called a C function that reads a parameter. Every row is now looked up, and an index with outdated entries stops the move until `REINDEX`.
- A colliding `immutable` row interrupted the copy audit, so the purge needed a waiver.
- `--on-collision isolate` omitted the `reference` and `local` rows that reference built-in rows, and failed if a role had the setting `role`.
- A remap ignored a table whose rule is a tree or a cycle.
- A `shared` row that the tenant had created stayed on the source if it referenced a built-in row, or if another row had referenced it only at the move's start.
- A move took a neighbour's created `shared` row that referenced one of the tenant's. It now blocks the move.
- A purge needed a waiver if the tenant kept updating a row whose unique value the old cell had.
- `--on-collision isolate` failed if a materialized view read a newer one.
- A key's second difference in one epoch was repaired without storing its rows.
- A default of a temporary table or a view kept a `tenant` sequence from moving. A sequence that only a view's default calls now needs an entry under `sequences`.
- Preflight now refuses an `oid` within a composite type, whose large object stayed behind.
- A migration could fail a move that was verifying a table without a key.
- The copy audit and the purge could stall a cell with a slow disk. They now [pace their pages](../docs/throttle.md#budget), and take longer on tables beyond `shared_buffers`.
- A revert made a neighbour's dangling reference name the tenant's row. It now waits, like a cutover, unless an earlier release made the move.
- An exchange of unique values or parent rows between two moving tenants blocked or failed both moves.
- Frequent refreshes of a view without `CONCURRENTLY` prevented a cutover. The mover's hold needs the new event triggers, and now delays the refreshes of all views on the source.
- A global replica's writes had no replication origin. On a cell with a consumer they now take one. Grant your own role `pg_replication_origin_session_reset` and `pg_replication_origin_session_is_setup`, or repeat `cell add`.
- A restored former home accepted global writes. After the home restarts, they now wait for a controller's confirmation.
- An exception handler hid a replica's refusal of a global write, and a wait for a replica exposed a commit that its synchronous standby lacked.
- With the guide's earlier `GlobalRouter`, Django could not delete a user in a many-to-many field until the purge.
- A controller failed the last statements of a dump's restore, and `cell remove` stopped halfway after a change of the superuser's password.
- Two cells issued the same IDs if a column's sequence had another name on each. The controllers replace such shares after the upgrade; IDs that were already issued still collide.
- A move's target that was restored from its files issued the IDs of the tenant's old copy again. It now takes new shares at its first restart after a move.
- A moved tenant got lower IDs from values that the target's sessions had cached. A cutover now waits for the target's transactions that have used a sequence with `CACHE`.
- Cells get new sequence shares after a recovery without a backup, and after a restore of a cell's files, instead of issuing the same IDs.
- A hung mover without a successor no longer blocks the writes of the target's residents.
- An abort or a purge deleted rows that a migration had inserted only into the copy. They now compare such a copy with the owner, which must be reachable, and preserve the rows that differ.
- A routed request that outlasted a cutover read a newer global row than the next one. It is now repeated on the owner, or fails with `40001` if it has streamed results.
- A cell no longer inserts another cell's IDs after its [share](../docs/collisions.md#sequence-shares) ends. That table's inserts fail with `2200H` until the controllers grant a new one.
- A move into a tenant's source no longer makes its `integer` IDs go back at its cutover.
- A restore or recovery of the authority forgot an unfinished migration and rejected a rebuilt cell. `restore --without-cell` omits a cell that is gone or has another DSN. `move revert --accept-lost-writes` finds the rows of restored cells.
- The triggers of a global deletion lost writes in a replica's old copy, were refused by one on the home, and prevented a cutover. A replica now stops until the purge or abort if such a trigger on one tenant's row writes another's copy.
- A neighbour's new key took rows of an old copy, and the fence refused a history row for a parent that the same transaction had deleted.
- A renamed or dropped column or enum label stopped aborts, purges and sign-ups, and a replaced enum failed writes.
- A new child table, a swapped owner column or a converted `shared` key let the old cell accept writes. Without event triggers, a cutover passed an open `CREATE TABLE`.
- A migration during a purge, a dropped alternative and `ON DELETE SET NULL` left rows of a removed copy. `hide_unowned` forced a later policy on the table's owner.
- A move filled its target's disk, a controller exited on a full disk, and an index build blocked a new tenant. Frequent concurrent refreshes of a materialized view prevented a cutover; the mover now delays them.
- A merge of global rows leaves sequences with shares alone, and a new home continues the old one's sequences. `isolate` keeps the rows that reference global tables. `tenancy apply` finds conflicts under `citext` and exclusion constraints.
- Steady global deletions no longer prevent a cutover, a delayed message no longer skips a cascade, and `wait_for_global_tables()` holds across a cutover.
- Rows without an owner, new polymorphic types, writes to `reference` tables and neighbours' references passed a cutover if they were written late.
- Children under a case-insensitive parent key stayed behind, and a view under a renamed `shared` table's name unfenced its rows.
- A global deletion removes only the row that the home has deleted. An insertion of a deleted key waits for the replicas, and `cell add` refuses a row with such a key.
- A replica updates global rows in place, shows a deletion's triggers the row's last version, and follows tables that a migration renames, replaces, creates or truncates.
- Large rows, a second or suspended mover, and a tenant's row lock no longer stop a global replica. The holder of such a lock is terminated when others wait for the replica.
- An exception handler hid a write's refusal at a cutover.
- Reverse replication deleted rows that a backfill or a table's rename had given to an old copy. A repair now preserves the rows that it deletes there.
- A column added during a move, or a new polymorphic type, escaped preflight's checks.
- `ADD COLUMN` deadlocked with the mover, bulk changes of parents stalled it, and an application's event trigger failed it.
- A materialized view went back, or lost rows, at a cutover.
- A move deleted a resident's orphan under a foreign key or a case-insensitive key.
- The fence changed `lastval()` in a write of a shared row, and failed bulk writes in some client encodings.
- A restored home repeated an old global deletion, and a global column named `element` stopped the replicas.
- A replay at a cutover committed a failed write, or dropped a write or a row lock. `NOTIFY`, prepared transactions and pinned sessions stayed on the old cell.
- A router session kept the wrong tenant or role, or got another client's sequence value or advisory lock.
- A router missed a tenant behind `%40` in a database's name, and a table in an SJIS query. Assigning the tenant under a computed name now fails with `0A000`.
- A long request sent its `NOTIFY` to the old cell, and a function's session lock under `SET LOCAL` survived a move.
- Through a router, `RESET` prevented `BEGIN ISOLATION LEVEL`, `RESET ALL` hid the tenant from deferred triggers, and a setting that is not UTF-8 ended a `SQL_ASCII` session.
- `current_query()` of a single statement included the router's guard. `random()` now fails once with `55000` after the loss of an earlier transaction's seed.
- A move cancelled a pinned session's wait for a synchronous standby. A pinned session ended when it returned to a tenant of another cell.
- A router admitted new clients of a role that the cells had disabled.
- Printed commands did not quote a tenant key, an error could show a DSN's password, and default privileges exposed the flush function.
- A write that followed its tenant to a hung target waited 17 s and got `08007`. A hung or refusing cell blocked clients of tenants that it does not own.
- The guide's Django code returned `hstore` values as strings after a move. Cache warming repeated calls of `STABLE` functions.
- `restore` reinstated the backup's tenancy rules, and committed a cutover before its sequences had moved.
- `cell remove` unfenced an old copy, or left a tenant without an owner. `cell add` accepted a copy of a running cell.
- A dump that was restored in place, a server in recovery, and an owner restored from before a tenant's arrival served outdated rows.
- The controllers wrote to another cell behind a cell's address, and into a dump that was being restored.
- A partition's own unique constraint got duplicates, or stopped a move.
- A revert to an older major version changed an infinite interval, and was refused after `--no-reverse`.
- Cells issued the same IDs for a new child table or an added `bigserial` column. After a remap, an upsert with an old ID duplicated its row.
- `--on-collision isolate` copied orphans, reset a restarted sequence, and failed on a `NOT VALID` check.
- A guarded read on a standby, or after a rollback to a savepoint, saw an old or purged copy. `hide_unowned` showed one to a query with `update` in a literal or comment.
- A client's disconnection, or `--cancel-writers-after`, exposed a commit that the synchronous standby lacked. A cancelled neighbour's error was not retryable.
- A mover's delayed message rewound a `tenant` sequence, and any role could freeze a moving tenant.
- An exception handler hid the refusal of a `tenant` sequence, and an early `nextval` prevented the cutover.
- A repeated dashboard action applied to a newer move. The dashboard misreported plans, paused moves, copied rows and unknown outcomes.
- Two customers got one key after a prepared sign-up, on a silent cell, or after a forced removal. A failed `tenant create` removed a customer's route.
- `move audit` made `--auto-purge` delete the old copy at once. `tenancy apply` could pass a concurrent cutover.
- After `restore`, a tenant in a cutover had no route, a partial copy resisted its purge, and a revert chose the wrong cell.
- A restored cell served a tenant after a rolled-back cutover, or withdrew the route of a departed one.
- A drained cell kept or received tenants. A superseded mover, or a stopped previous owner, delayed a move.
- Webhooks omitted phases, an external etcd's partitioned member stalled a controller, and `cell add` failed on a restricted default tablespace.
- `rebalance` and `tenant list` counted a cell's free space as its tenants' size, and copied rows as their writes.
- `move restore` wrote values into other columns after a migration. A purge trusted an audit from before its owner's restore.
- A move failed on an outdated row of another move from the same cell. An oversized tenant key stopped registrations, and `backup` failed while etcd was full.
- Unreferenced `shared` and `immutable` rows that the tenant had created, and rows that had evaded a foreign key, stayed on the source.
- A purge or a revert deleted rows that a migration had inserted into the old copy, and `VACUUM FULL` excused a lost row in the audit.
- A cell that was restored in place or from a volume snapshot, a promoted unlisted standby and a delayed standby served a departed tenant. A `chown` of the data directory stopped a cell.
- A procedure that commits read a purged copy.
- A sealed tenant stayed refused without a controller and a mover; a router now ends the attempt. Routers and movers used another cell behind a cell's address.
- Shifted unique values, or a resident's open transaction, stalled a move, and wide rows without a key inflated the mover's memory.
- A migration's `shared` row, or the transfer of a row without children between two moving tenants, failed a move.
- The `direct` package read from another fleet's cell if an address led there. Clients in other languages should add [the same check](../docs/direct-connections.md#other-languages).
- A routed `CALL` that was delayed after its guard could read a purged copy. It now takes one more round trip, and a router that is suspended in one delays the purge.
- A key such as `01` failed a routed transaction that also computed a setting's name.
- With standby reads, a function's exception handler discarded its write. Autocommit queries that can reach such code, or `EXECUTE`, now run on the primary.
- The `direct` package took a REPEATABLE READ or SERIALIZABLE snapshot before the application's `LOCK`.
- Through a router, another client's custom setting read as `''` instead of NULL, and its temporary table failed `SET temp_buffers`. Unless settings are read as `NULLIF(current_setting(name, true), '')`, a [hand-over](../docs/session-state.md#limits) now takes a round trip, and can take a login.
- A router gave errors that could not be retried to a writer that a move had cancelled at its start, a `DO` block with a word such as `committed_at`, `ROLLBACK TO` after a failed replay, and a session lock on a standby.
- A router refused `pg_dump` during a move and a tenant key in parentheses or `CAST`, did not replay a transaction that named its tenant after `BEGIN`, and never released a pinned session's closed statements.
- A router split a statement at a semicolon inside an `E''` constant that continues on the next line.
- A cascading or unlisted standby that was cut off passed `check_owner` after a move. The pause now takes one more round trip to a source with standbys, and one to each of them.

## Fourth version

- Rows were lost when links changed during a move: a row that left a transferred parent, a chain of transfers at a move's start, a transfer during a gap in the slot, a parent that was deleted and inserted again,
  and a row that fell back from an absent parent. [One rule](../docs/internals/replication.md#links-that-change) now covers every change of a link.
- A row that was deleted while its parent was being transferred could be on the owner. A row that replica role had left without its parent was lost if the tenant inserted that parent. A move could overlook a writer at its `PREPARE TRANSACTION`.
- A cascade from another owner's row could delete a parent of a tenant's copy, whose children without a foreign key then survived an abort or a purge. A move left rows behind whose polymorphic type was newer than the tenancy file.
- An update of a row without a parent could commit on the source after the seal, although the tenant had just inserted that parent.
- A purge deleted the unreferenced `immutable` rows that reverse replication had copied, which could fail a neighbour's reference to one.
- A replayed transaction could commit a write that its client had seen declined.
- A client that changed `TimeZone` or `DateStyle` could change the date constants in other clients' prepared statements and PL/pgSQL plans.
- A standby that was cut off for a whole move served the departed tenant after its promotion, until a controller reached it. `cell list` said `ok` for a cell that was restored to a time before a tenant arrived.
- A routed statement that was running at the seal could fail with XX000. After a voided cutover, a request that named its tenant itself did not follow the hint to the source.
- With `hide_unowned`, an UPDATE or DELETE of a departed tenant's row matched nothing and committed.
- A draft with unresolved columns could move a tenant and show it another tenant's values.
- A move copied `synchronized` and `immutable` rows without their children, such as a user without credentials.
- `cell add` shifted sequences that no column uses, such as a tenant's ticket counter. A router discarded cached sequence values at each hand-over.
- A `--dsn-file` with a byte order mark could select the default Unix socket.
- A cell that was restored to a time before a move served direct connections until a controller sealed it; only a snapshot of its volume or machine still does. A target that was restored with its memory could be activated after a void.
- An upgrade from the second version deleted a paused move's copy, and stranded tenants that had changed a `shared` row. The release archive lacked this changelog.
- A neighbour's change of a row's parent cost 2 ms per row, its valid writes under an old snapshot were refused, and its read-only transaction could block a cutover.
- Many routers could take every connection of a cell, and a sealed tenant then stayed unavailable.
- A move could fill the target's disk or a cell's lock table. A value above 512 MB, a module's parameter in `ALTER DATABASE`, or a proxy that closes idle connections stopped it for good.
- Spooling a large transaction could exhaust the slot's budget.
- `migrate` did not exclude a mover that had lost its lease. `REASSIGN OWNED` failed writes for some seconds. Any role could list the keys of fenced tenants, which now needs a table with `hide_unowned`.
- `cell add` failed for a root table that is a tree, during autovacuum, with a `+group` line in `pg_hba.conf`, and with privileges revoked from PUBLIC.
- An isolated cell lacked the built-in rows of owned tables. Plans printed remedies that did not apply, or one remedy many times.
- A SERIALIZABLE transaction that had only read failed at its commit after a flip.
- The dashboard showed a stopped reverse replication as current, and a revert whose response was lost as failed. It hid failed moves and audits, preselected isolated cells, and kept an outdated list of tenants.
  It and `move status -v` showed outdated table counts for a finished move.

## Third version

- Lost rows: a mover that regained its lease, a cell restored from a disk copy, or NULLs in a row key could leave a verified copy incomplete.
  A [round ledger](../docs/internals/verification.md) and a count of the rows in no chunk now gate the cutover, and an audit of the old copy gates the purge.
- Lost writes to `shared` rows. A row that only the moving tenant references now travels with it, with its children.
- Children could stay on the source if their parent changed tenant or parent concurrently, or after their writer's snapshot.
- A cell accepted a direct connection's write for a tenant that it did not own, if the row's parent had not been imported yet, or if a policy
  hid that parent from a Cellshift role without `BYPASSRLS`.
- A move could give a tenant's references to another person's rows, and a purge could delete a neighbour's row or leave foreign keys invalid.
- A delayed commit of an aborted cutover could duplicate a row. Rows that another tenant had deleted could reappear on the target, if their parent changed tenant during the copy and its key was used again.
- [Values](../docs/values.md) changed in databases that are not UTF8, in generated columns and in `xml`.
- A `move start` that took over a reverse replication could lose the mapping of remapped IDs.
- A router that knew of a move read from a cell that had been restored to a time before it.
- Session state leaked between a router's clients, and acknowledged settings vanished. A pooled connection is now reset whenever it passes to another client.
- Cellshift's SQL could resolve names in `public`, and a table's owner could run code as the DSN's superuser.
- A tenant that was sealed when the controllers lost their quorum stayed unavailable until it returned.
- Overlapping write transactions of a few seconds, a slow link, a delayed standby or a neighbour's transaction could prevent a cutover.
- Neighbours' inserts were refused for keys that only shared a hash with an imported key.
- A move could terminate a standby that has fewer replication origin slots than its primary.
- A router's idle clients kept their buffers, vanished clients kept their connections, and two tenants could take a whole pool.
- `cell add` broke the owner's `pg_dump`. A cell could not be registered again after `pg_upgrade`, a restored dump or a change of its role.
