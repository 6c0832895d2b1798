# Details of deployment, recovery, privileges and the throttle

The manual states what most operators need. These passages have the rare cases, the methods and the constants behind its pages on running Cellshift.
[The architecture](../docs/internals/architecture.md) defines their terms.

## Deployment

These passages supplement [deployment.md](../docs/deployment.md).

### The archive

`dist/` then holds one archive per platform and `SHA256SUMS`. An archive has the static binary, shell completions,
`deploy/`, `docs/`, `examples/` and the changelog, which has the upgrade steps. `go install ./cmd/cellshift` in a clone gives the same program.

### The users file

Clients log in to a router with SCRAM-SHA-256, and the router logs in to the cells as the same role. Each line of
the users file is `user:verifier` or `user:password`. White space around either part is ignored, and `#` or `;` starts a comment line.
PgBouncer's form `"user" "secret"` works too, with `""` for a quote. Use it for a name with spaces, quotes or any of `|,;=:`, and for a password in quotes.
Without it, such a line is refused with its number, as is a line of `.pgpass`.

Every cell needs that same verifier, salt included, and the method `scram-sha-256` in `pg_hba.conf`. With a password, the salts may differ.

SIGHUP (`systemctl reload cellshift-router`) reloads the file and the TLS certificate. Open sessions continue, also those of
a removed user. If a file is invalid, the router logs the line's number and keeps the previous content.

Within 5 s after a cell begins to refuse a role, as after `NOLOGIN` or a change of `pg_hba.conf`, a router refuses its new clients of that cell.

To change a password, write the new verifier to the file, reload, log in once through each router, and then change the cells in any order.
A router remembers the key of each verifier with which a client has logged in, until it restarts.

### Upgrades

The controllers replace the fence's functions on every cell by themselves. If a release changes those functions, a mover of the other release waits, and
`move status` says why, until both have the same release.

A move that began in format version 2 has not passed today's checks. If one of them refuses it, it keeps its copy, and `move status` shows the cause and the remedy until you apply that or abort the move.

The authority's records, backups and the `cellshift` schema carry [a format version](../CHANGELOG.md). A release migrates earlier versions and refuses
later ones. To go back to an earlier release with the same format version, follow the same steps.

On SIGTERM a router closes its ports at once, so that another can start on them, and serves its clients until they disconnect. After `--drain-timeout`, 20 s by default,
each remaining session ends between two transactions with FATAL 57P01, and an open transaction gets 5 s more. SIGINT omits the wait, and a second signal ends the process.

## Recovery

These passages supplement [recovery.md](../docs/recovery.md).

### Failures that need no operator

| Failure | What happens |
|---|---|
| A mover dies or hangs | Its jobs go to another mover after 2 s. An attempt in progress is aborted, or finished if it has committed, at [its timeout](../docs/internals/cutover.md#timeouts-of-an-attempt): usually 1 s after it began. |
| A mover or the coordinator cannot reach a cell | Within 5 s, one that reaches it, and misses fewer cells, takes over. While there is none, nothing changes. The replication of the global tables stays with its mover: run `movers drain`. |
| A job panics | The mover logs the stack, and its other jobs continue. The job fails after three tries. |
| A job exhausts the memory | At 70% of [`--max-memory`](../docs/operations.md#movers), the mover interrupts its jobs in turn until one has freed enough. That one fails after three tries, and the others resume. A single allocation beyond the remaining 30% still ends the mover. |
| A job causes a fatal error of the Go runtime | The mover ends, and its jobs resume. The job fails once it has ended one mover three times. The count is in `$XDG_CACHE_HOME/cellshift`, by default under `~/.cache`, which must outlast the restart. |
| A controller dies or hangs | A call goes to another one after 0.25 s of silence, and a stream after 0.65 s. If it led etcd, an election starts after 0.3 to 0.6 s. |
| The host of a router or mover disappears | The cells' TCP keepalives end its sessions, and release their locks, after 14 s. A session whose last response was never acknowledged lasts until the host returns, or about 15 minutes; `tcp_user_timeout` on the cell shortens that. |
| The controllers lose their quorum | Routers serve from their caches, and no cutover starts. A tenant that was sealed at that moment is [served again within 2 s](../docs/internals/cutover.md#an-attempt-without-a-decision), usually by the source. If its mover fails too during a [long freeze](../docs/internals/cutover.md#long-writers), that takes up to `max-pause` + 0.5 s. |
| A controller starts with an empty or old disk | It asks its peers, removes its old membership, and catches up as a learner before it votes or answers. That needs a quorum of the others. The old data is kept in `etcd.discarded`. |
| A cell fails over | Tenants that were moving out of it are refused until the coordinator has compared them with their routes. A seal, unseal or activation that the new primary missed is repeated. Your failover tool must stop the old primary. |
| An external etcd is restored from a snapshot | Each controller notices the lower revision, and loads its records again. |
| A cell's logins are slow | The coordinator waits up to a minute for one. Movers wait 3 s, unless the DSN has a `connect_timeout`. |
| A slot would reach 90% of its WAL budget by repeating its growth of the last 2 s, or is unused for 3 s | The coordinator drops it, also when no mover runs. The move compares its copy and repairs it. While no controller runs, `max_slot_wal_keep_size` [bounds it](../docs/resources.md#disk). |

A disk is recognized as old if it is more than about 2 s behind what a reachable peer knows of it. Do not restore the disks of several controllers from snapshots: restore a backup.

### Waits of a move

| `waiting_for` | Remedy |
|---|---|
| `cell X to be reachable` | Restore the cell. To leave a target that hangs, run `move abort` and start a move to another cell; a later purge deletes the partial copy. If the target is gone for good, `cell remove X --force` fails its moves and releases their sources. After a commit, even with an unconfirmed activation, also run `move revert --accept-lost-writes`. |
| `host H of X to confirm …`, `the old copy is kept until host H …` | A cutover waits for a silent standby, and a purge also for a stopped standby of the owner. Repair it, or repeat `cell add` with a DSN that omits it. |
| `… the target has lost the final round …` | An asynchronous standby of the target was promoted right after the commit, and the tenant is refused everywhere. `move abort` makes the source the owner again. Writes that only the target's old primary accepted are lost, as in any asynchronous failover. |
| `a long write transaction of the tenant to end: …` | None for [writers of up to about 3 s](../docs/internals/cutover.md#long-writers). Shorten or suspend longer ones, or run `move limits TENANT --cancel-writers-after 1s`. For writers on direct connections, a higher `--max-pause` allows up to 4.5 s. |
| `the target to catch up: …` | The last complete round is more than 10 s old. None after a bulk write. Otherwise look for a saturated cell or a slow statement of the mover. |

### Serving an old copy

If the owner's data is gone for good, serve the previous owner's copy, or the latest one that is not purged. That can be the rows of a restored cell, also the owner's:

The copy has the writes that reverse replication has applied, of which the last round can be incomplete. So check the tenant's foreign keys. The command itself checks those to global tables: it refuses a copy that lacks the actions of a deleted global row, and prints the statements that run them.
Its IDs are those from before a remap, and its `tenant` sequences are exhausted until you `setval` them. The command refuses a copy whose purge has begun.

### Stalls on a target

`move status` names the signal that limits the move. If the target's commits stall, [prepare it](../docs/throttle.md#preparing-a-target): the wait event `WalInitWrite`
shows new WAL segments, and `checkpoint starting: wal` in its log shows checkpoints that the copy has caused. If they stall on a prepared target, put its WAL on a
disk of its own, or set a lower `--max-rate`.

### The records of a copy audit

After every flip the old copy is [compared with the owner](../docs/internals/verification.md#copy-audit). `move status` shows the result,
and `copy_audits` in its JSON. The reverse replication lasts at least until there is one.

| State | Meaning | `move purge` |
|---|---|---|
| `explained` | Rows differ, in tables that a rewrite, a failover or a gap in the log may have changed since the flip. They are repaired. | Deletes, but keeps the stored rows |
| `failed` | Rows differ without an explanation. They are not repaired, and a move onto this copy is refused until you [restore them](../docs/recovery.md#restore-preserved-rows). | Fails |
| `interrupted` | The reverse replication ended first, or `cellshift migrate` has written the copy since. | Audits again, after a gap in the log. If the tenant has moved on since, it fails unless a migration is the cause. |

After such an event, nothing tells a row that the owner has changed or deleted from one whose write it has lost. The purge therefore keeps the explained
records that have old rows, and `move status` counts them under `preserved`. Delete them from that table when you have checked them.

An audit stores about 256 MiB at most, and stops at 64 MiB for explained keys that the owner has. It only counts further keys.
If one of those is missing on the owner, the audit fails, so that its row stays in the old copy. One that the owner has is repaired without a record.
The audit that follows a migration's write to the copy treats a row with other values like a missing one. If the owner has lost commits, every differing row is stored, also of `immutable` tables.

If `cellshift migrate` has written a copy and no audit has followed, a purge or an abort first compares the copy with the owner, and waits while the owner is unreachable.
It stores the rows that differ in the same table. For a copy that the cell has never served, it stores only 64 MiB of those that the owner has with other values. A row with a remapped ID counts as different.

This prints the preserved rows with their columns:

```sql
SELECT (unnest(old_rows)::public.notes).* FROM cellshift.copy_audit_difference WHERE tenant = '42' AND relation = 'public.notes';
```

### Restoring preserved rows

A mover writes the rows that the owner lacks or has stale, in one transaction and without the application's triggers, and audits the copy again.
Once that passes, the revert and the purge are possible. The command reads the rows from the old cell itself, as an administrator or the tables' owner,
and prints each with the owner's version. `--dry-run` only prints them.

| State of a key | Meaning |
|---|---|
| `restored` | The owner had a stale row that nothing has written since the flip, or you have confirmed it. |
| `superseded` | The application has written or deleted the row since. It is never restored. |
| `unconfirmed` | The log cannot exclude a later deletion or write: the owner lacks the row, the key or a row that it references has changed, or the table has had an event that explains differences. `--confirm` takes IDs, tables or `all`, and skips a row that has changed since it was shown. |
| `refused` | The owner lacks a referenced row, or a constraint fails. Remove the cause, and run the command again. If a migration has changed the columns since, write the row yourself: `old_layout` names the columns of `old_rows`. |

The command exits 1 while a key is unconfirmed or refused. To leave those, run `move audit --waive`; their stored rows survive the purge.
It deletes nothing: delete a row that `exists only on the owner` through the application, and run `move audit`.
A statement that matched no row is not in the log. So a missing row always needs a confirmation: the application may have run a `DELETE` that would have removed it.

### A restored cell

A restored cell can show tenants that have left since, and cannot tell a restore from a crash. So after every start and promotion, a controller seals those tenants and confirms the server. If the cell is the source of an unfinished cutover and lacks its seal, the confirmation waits for that cutover's end. Until then:

| Client | Result |
|---|---|
| A router session with a tenant, except for a write of a `shared` row or its children | [Served](../docs/router.md#a-cell-that-is-restored-to-an-earlier-time) if the router's routes are current, or every other cell answers it, and the cell shows no tenant that has left. |
| A router session's write of a `shared` row or its children | Waits up to 5 s, and then fails with SQLSTATE `57P03`. Under REPEATABLE READ or SERIALIZABLE, only a transaction's first request waits, and a later one is refused at once with `40001`. |
| Any other write, `check_owner` or `is_owned` | Waits up to 5 s, and is then refused with SQLSTATE `40001`. Under REPEATABLE READ or SERIALIZABLE it is refused at once. |
| Any, in a restored dump or after `pg_upgrade` | Refused at once |

The seal includes the tenant's [shared rows](../docs/shared-rows.md), whose search delays the confirmation. Only the owner knows all of them. If it does not answer within 5 s, the search fails, or the backup precedes the tenant's registration or latest arrival, or has the seal of an aborted attempt,
every `shared` table of the cell refuses writes and new references with `40001`, and no tenant can leave the cell. The controller keeps asking the owner, and `cell list` shows why it has no answer.

The rows that the owner has not confirmed at the seal, that the tenant has referenced only since the backup, or that are tied to a neighbour's row stay read-only:
they accept no new reference, no purge deletes them, and they block the move of a neighbour that references them. The controller logs their number. They are matched by key, so release the ones that have never left with `DELETE FROM cellshift.departed_row WHERE tenant = '42' AND ...`; the tenant's return releases all. If the owner is gone for good, or an earlier release has remapped a shared table's keys, delete the record with `key = '{}'` to open the other rows.

A snapshot of a running machine does not restart the server: keep clients away until the controllers have reached the cell.
The controllers treat a partly restored dump as unreachable; for a cell without a superuser's DSN they can miss its last statements, so stop them meanwhile. They, movers and routers do the same with an address that leads to another database.

### Restoring the controllers' data

3. Run `cellshift restore authority.backup`. Every cell in the backup must be reachable: pass `--without-cell NAME` for one that is gone or has another DSN.
   If a cell has restarted since the loss, confirm with `--trust-restarted-cells` that none was restored to an earlier time, or that the backup has every cell. If neither is true, recover without the backup.
   The tenancy file comes from the cells, which save it in `cellshift.tenancy_file`. If they disagree, or it no longer fits, the command asks for `tenancy apply` first.
4. Run `cell add` for each cell that is newer than the backup, rebuilt since, or omitted. Its tenants have no route until then.
5. Start unfinished moves again. Each is marked `failed`, and its partial copy is reused or can be purged. A purge first audits each old copy again.
   If a move cut over after the backup, `move status` shows its target as the `owner`. An unfinished `cellshift migrate` still pauses the moves.

The backup's age does not matter for routes: each is advanced to the owner that the cells record. A cutover whose source is sealed and whose
target is complete is committed; if its last round, sequences or global tables are not final, it is rolled back. Without a backup, run `tenancy apply` and then `cell add` for every cell, which recovers the routes, and ends each open cutover in the same way.
Pass `--finish-recovery` to the last `cell add`, here and in step 4. A cell that has restarted can have been restored, and have missed a move to a cell of which it has no record. Its tenants get no routes until that flag,
nor while a cell that a registered one has recorded is missing. `cell add` prints the remedy for one that is gone for good. While a cell is missing, a deleted key of a global table cannot be inserted again; `cell list` prints that remedy.

## Operations

These passages supplement [operations.md](../docs/operations.md).

### Controllers and movers

Three or five controllers form the routing authority. Each serves the whole API and the dashboard, and recovers cutovers.
One of them, the coordinator, also schedules moves and monitors the cells; another takes over 1.2 s after it falls silent.

The first start needs every peer, and later starts a majority. The controllers must reach each other's API too, at the host of the peer URL. Peer URLs use `https` with [mutual TLS](../docs/operations.md#mutual-tls), and `http` without.

| Flag | Default | Change it when |
|---|---|---|
| `--cutover-timeout` | 1s | Attempts fail with "the mover did not finish the attempt in time" because the controllers are far from the movers. An attempt whose [own timeouts](../docs/internals/cutover.md#timeouts-of-an-attempt) add up to more gets that time. A dead mover can keep a tenant sealed for as long. |
| `--etcd-endpoints` | none | You run etcd. It replaces `--data-dir` and the peer flags; see `--etcd-prefix`, `--etcd-ca`, `--etcd-cert` and `--etcd-key`. Turn on its auto-compaction. Its election timeout then bounds recovery. |

[Route delivery](details-of-mechanisms.md#route-delivery) has the latency and the memory with 100,000 tenants, 100 cells and 200 routers.
The coordinator keeps two connections to each cell.

| Flag | Default | Meaning |
|---|---|---|
| `--spill-limit` | 64 GiB | Bounds the rows in those files, as does half of the free space. The hashes of their verification have the same limit, and need less. A larger limit makes a larger table faster. It is at most 64 times `--max-memory`. 0, or less than 1 GiB of memory, disables tiles. |

### Scheduling

| Setting | Default | Meaning |
|---|---|---|
| `--max-moves` | 64 | Moves between `preflight` and `cutover` in the fleet. |
| `--max-moves-per-source`, `--max-moves-per-target` | 32 | The same, per cell. The first also limits the purges that run at once on a cell. |
| `--max-pause` | 3.5s | The longest time for which a cutover attempt may pause writes, from 100ms to 5s. The [attempt's timeouts](../docs/internals/cutover.md#timeouts-of-an-attempt) follow from it and from the measured round trip. A failed mover, controller or cell can add up to 1.5 s; a write that has waited for 5 s is refused. |
| `--max-reverse-jobs` | 32 | Above this number, reverse replication ends early for the smallest tenants. Jobs with a running or failed copy audit do not count. |
| `--auto-purge` | false | Runs `move purge` for each moved tenant, also an earlier one, whose reverse duration has elapsed and whose [audits](../docs/recovery.md#the-copy-audit) are all `passed`. A purge that fails is not repeated. Until its purge, an old copy makes the writes of the cell's other tenants cost more, and `cell list` names it. |
| `--wal-budget` | 4GiB | The log that a cell's slot may retain, together with the files to which its decoder spills open transactions. For a role that may not execute `pg_ls_replslotdir`, those files are estimated. The smallest budget of the cell's moves applies. |

Queued moves start in order of `--priority`, then of age, and one that cannot start is skipped. A paused move, or one with an
unreachable cell, does not count against the limits, so resuming it can exceed them. `move status` says what a move waits for.

All replication from one cell runs on one mover, because it shares a slot. A new mover gets the next source that needs one.
`movers drain NAME` hands a mover's jobs to the others, which resume them.

`tenant list`, `cell drain` and `rebalance` use estimates from a sample of up to 400 pages per table. A tenant's write rate is its share
of the rows written in the last minute, which understates a tenant that keeps updating the same rows.

The copy starts at once, and the cutover begins and commits only in that period, whatever the fleet's windows. Each time needs its UTC offset, or is a duration from now.
If the window ends first, the move stays at `ready` until `move limits --cutover-between` gives it another, or until `move cutover`.
`move cutover --cancel` withdraws the window or a request, and aborts an attempt that has not committed.

A revert asks the hook too. An approval lasts while the cutover stays due, so the hook is asked again in the next window, or after `move pause`.

### After a move

| Command | Effect |
|---|---|
| `move revert`, or `move start` to the previous owner | Takes over the reverse replication. If that has ended, the old copy is compared and repaired first. |
| `move start` to a third cell | Waits for the copy audit, and ends the reverse replication. Both old copies remain. |
| `move abort` of a move to a cell with an old copy | Keeps that copy. |
| `move purge` | Waits for the copy audit, and until the owner's cell confirms that it owns the tenant. Deletes every old copy, and no row of the owner. |

A failure of the reverse replication appears under `reverse` in `move status`, and does not fail the move.

The controllers keep a report's counts per table for the last 4,000 jobs, and a backup lacks those counts.

### Registration of tenants and cells

- A root row that is inserted without `tenant create` is registered within about a second. Only [a sign-up cell](../docs/sign-ups.md) accepts a key that the application has chosen.
- `cell add` refuses a database that has the key of another cell's tenant, and changes nothing.
- A new key gets its route after the other cells have fenced it and have been searched for it. From then on a sign-up with that key
  fails on those cells with SQLSTATE `40001`, even at the commit of a transaction that has already inserted the row.
- If two cells commit a sign-up with one key before that, the cell that is registered first keeps it, and the other refuses its writes. The key no longer
  identifies a customer, so routers and the `direct` package refuse it, it cannot move, and `tenant list` marks it. On the other cell, as the role
  of `cell add`, run `SET cellshift.mover = on; SET session_replication_role = replica`, which also disables cascades,
  and delete its rows, or change their key, in every table. The route returns within about a second.
  Where customers choose keys, call `tenant create` first: it gives a key to one cell only.
- While another cell does not answer or has a prepared sign-up, only UUIDs and keys from the root table's sequence get a route. `cell list` names the others.
- The fence follows migrations and new tenancy files by itself. The root table and its key cannot change while cells are registered.
  While a move is in progress or an old copy is not purged, an owned table's rule can only gain `any_of` entries at its end, or follow a renamed or dropped table, column or enum label.
  That also holds for a copy on an unreachable cell, and `tenancy apply` needs one reachable cell.
- To change a cell's password or hosts, run `cell add` again with the new DSN. That also works [after `pg_upgrade` or a restored dump](../docs/coexistence.md#a-cells-identity).
- `cell remove` refuses while a move or an old copy depends on the cell, or the cell has the settings of `cell prepare`. A cell that owns tenants needs `--delete-routes`; adding the cell again restores the routes.
  Even with `--force`, it refuses while a view, policy, constraint or other object of the application depends on the schema `cellshift`, and names them.
  PostgreSQL records no dependency for a call in a function body that is a string, so search those for `cellshift.` yourself.
- After the role of `cell add` is renamed or replaced (`REASSIGN OWNED`), run `cell add` with the new DSN.

While a cell is unreachable, the controllers register only UUIDs and keys from the root table's sequence.

### Tokens and TLS

In production set all four, and `CELLSHIFT_BACKUP_KEY`. An operator's token then cannot read a cell's password. Passwords and the path of the
webhook's URL appear in no response and no log. The data directory holds the DSNs in plain text, and only its owner can read it.
`/healthz`, `/readyz`, `/metrics`, `/member-state` and the dashboard's static files need no token.

Set `CELLSHIFT_TLS_CA`, `CELLSHIFT_TLS_CERT` and `CELLSHIFT_TLS_KEY` for every controller, mover, router and operator, and use `https` URLs.
A controller's certificate must allow server and client authentication, and name the hosts of its API and peer URLs. The API then requires a
client certificate as well as a token, also from a browser.

The peer port carries the whole authority, the DSNs included, and has no token. Set `--peer-hosts c1.example,c2.example,c3.example`, so that it
refuses the certificates of routers and operators. A name that only the controllers' certificates share avoids a restart when one is replaced.
Without TLS, a controller serves that port only on loopback, unless you pass `--insecure-peers`. Then let only the controllers reach it.

`cellshift audit` lists each call that can change something: its time, the token's role, the certificate's name, the client's address, the
request and its error. An event is stored before its action runs, and is also logged. The latest 100,000 are kept.

## The command line

These passages supplement [cli.md](../docs/cli.md).

### Set-up commands

| Command | Effect |
|---|---|
| `tenancy apply FILE`, `tenancy get` | Stores the file and updates every cell's fence; prints the stored file. `apply` first prints the [sequences that jump](../docs/sequences.md) and the sessions that a new [guarded role](../docs/roles.md) affects, and only that with `--dry-run`. `--prefer-home` resolves [conflicts of global rows](../docs/global-tables.md#a-cell-that-already-has-rows). |
| `cell add NAME --dsn DSN` | With `--from CELL`, first [provisions an empty database](../docs/new-cells.md). Checks settings, installs the fence and registers the cell's tenants. It first prints the sequences that jump, and only that with `--dry-run`. It cancels an autovacuum of a table that it must lock, unless that runs against wraparound. The DSN must name its host. `--dsn-file` (UTF-8, or UTF-16 with a byte order mark) keeps the password out of the process list. `--capacity SIZE` is the disk space that [a move must fit in](../docs/resources.md#disk). Repeat it to change the DSN or the capacity. `--allow-all-tables-publication`: see [publications](../docs/coexistence.md#publications). `--finish-recovery` marks the last cell of [a recovery](../docs/recovery.md#back-up-and-restore). |
| `cell remove NAME [--delete-routes] [--force]` | Uninstalls what `cell add` installed. Rows stay. A cell that owns tenants needs `--delete-routes`, which `--force` implies. |
| `tenant delete TENANT` | Removes the route, once the application has deleted the root row and no old copy is left. The key stays reserved for its cell, where `tenant create` or a new root row revives it. |
| `tenant list [--cell CELL] [--sort size\|writes] [--limit N]` | Estimated rows, size and write rate. A tenant that is too small for the sample is shown as "under" a size. |

### When a command on a move returns

| Command | Returns | Also exits 1 if |
|---|---|---|
| `move plan TENANT --to CELL [--max-rate SIZE]` | After the checks, with the expected duration and pause. It changes none of the application's data. | a problem blocks the move |
| `move start TENANT --to CELL` | When the move is queued; with `--wait`, at `moved`. | with `--wait`, it ends at `aborted` or `failed` |
| `move status TENANT [-v\|--verbose]` | At once. `-v` adds cutover attempts, and tables, whose counts can be seconds older than the totals during the copy. | |
| `move list [--active] [--all] [--limit N]` | At once. `--all` adds each tenant's earlier moves. | |
| `move watch TENANT` | When the move ends. | it ends at `aborted` or `failed` |
| `move wait TENANT [--phase PHASE]` | When the move is at or past the phase, by default `moved`. | the phase can no longer be reached, or after `--timeout` (default 10m) |
| `move pause\|resume TENANT` | At once. | |
| `move limits TENANT FLAGS` | At once. It takes the [options](../docs/cli.md#options) that are marked as a limit. | |
| `move verify TENANT` | After a complete new pass. | the pass found differences. They are listed, and the mover repairs them. |
| `move cutover TENANT [--no-wait] [--skip-hook]` | At `moved`, or with `--no-wait` at once. It overrides cutover windows. | the move ends otherwise |
| `move cutover TENANT --cancel` | At once. The move loses its request and its window, and becomes manual. | the cutover has committed |
| `move abort TENANT` | When the target is cleaned up. | the cutover has committed, unless the target has [lost the final round](../docs/recovery.md) |
| `move revert TENANT [--accept-lost-writes]` | When the previous cell owns the tenant again. The flag is for [a tenant without an owner](../docs/recovery.md#a-tenant-has-no-owner). | that move ends otherwise |
| `move audit TENANT [--waive]` | When a new or the running [copy audit](../docs/recovery.md#the-copy-audit) has a result. With `--waive`, at once. | rows differ without an explanation |
| `move restore TENANT --dsn DSN [--confirm IDS] [--dry-run]` | When the [preserved rows](../docs/recovery.md#restore-preserved-rows) are written to the owner, and audited again | the audit fails, or a key is unconfirmed or refused |
| `move purge TENANT [--waive-audit]` | At `done`, when the copy audit has passed and the old copy is deleted. | the copy audit or the deletion fails |
| `move report TENANT [--id ID]` | At once, with [the record](../docs/operations.md#reports) of the latest or an earlier move. | |

A command that waits for one move takes `--timeout`, and reconnects if the controllers restart. Neither a timeout nor
Ctrl-C stops the move.

The request of `move cutover --timeout` ends with that timeout, also if the command is killed: no attempt commits later, unless the move is automatic
and a cutover window is open. One that has committed in time still finishes. A new request replaces the earlier one, and `move status` shows it.
Without `--timeout`, and in a revert, the request lasts until the cutover.

[Phases](../docs/internals/architecture.md#a-move) run `queued`, `preflight`, `copying`, `verifying`, `ready`, `cutover`, `moved`, `purging`, `done`. Before the
commit a move can go back to an earlier phase, for example to verify again, or end through `aborting` at `aborted` or
`failed`. Such a move counts as past none of the other phases, so `move wait 42 --phase ready` never succeeds on a failed move.

### Progress and deadlines

On a terminal the block is redrawn in place. Otherwise a line is printed for each phase, and every 5 s.

The percentage covers the copy, as four fifths, and its verification. The counts include the chunks in flight, so they can fall after a restart.
The rate is that of the last 10 s. The time left follows the rate of the last minutes, and starts afresh when a limit changes.
It includes the vacuum of the target, and excludes the cutover's waits and deferred index builds.

A deadline [sets the copy's rate](../docs/throttle.md#deadline), within `--max-rate` and what the cells' clients allow. It does not abort the move or cancel a transaction. `move status` says whether the
cutover is expected in time, with the cutover windows taken into account, and if not, which limit to change.

In `--json`, `deadline.state` is `on_schedule`, `behind_schedule`, `met` or `missed`, and empty while there is no estimate. A revert does not inherit the deadline.

| Flag | Default | Meaning |
|---|---|---|
| `--cancel-writers-after DURATION` | never | Limit: once long write transactions have delayed the cutover for this long, they get one more hold, about 3 s by default, and are then [cancelled](../docs/internals/cutover.md#long-writers). So is [any other transaction](../docs/resources.md#waits) that delays the move for this long, also another tenant's. A revert does not inherit it. |

### Many moves

| Command | Effect |
|---|---|
| `move submit FILE [--dry-run]` | Queues the moves in a CSV file of at most 16 MiB. `--dry-run` prints them instead, and exits 1 if one would be refused, as for an unknown tenant or cell. |
| `cell drain NAME [--to CELLS] [--dry-run]` | Queues a move for each tenant, and gives the cell no new ones: a revert to it is refused, and a move into it waits before its cutover. Earlier moves out of it count too, and a paused one is an error. It skips and reports tenants without a root row, which keep their routes until `tenant delete`. `--cancel` lets it receive tenants again. |
| `cell purge NAME [--dry-run]` | Purges each old copy on the cell, and waits. It exits 1 if one stays: its audit has failed, or its tenant is moving or has another old copy. |

Only `tenant` and `to` are required; an empty value takes the flag's value. The columns `cutover_start` and `cutover_end` give a move its window. The delimiter can be a comma, a semicolon,
a tab or `|`, and the encoding UTF-8, or UTF-16 with a byte order mark. Lines above the header and empty rows are skipped.
Keys are text: `007` is sent as written. An unknown column, a repeated tenant or an invalid value is reported with its
line, and nothing is queued.

### JSON

With `--json`, a command prints one object and no progress; `move watch` prints one object per line. A command that waits
prints the last state that it saw, also when it exits 1. Every field is always present. Numbers are JSON numbers, times are
RFC 3339 or `null`, and a list command prints `{"moves": [...]}`, `{"cells": [...]}` and so on.

`route get` and `tenant create` print `tenant`, `cell` and `epoch`. Commands on one move print:

| Field | Meaning |
|---|---|
| `tenant`, `source`, `target`, `owner`, `phase`, `paused` | |
| `options`, `deadline` | The move's options, and its state against [the deadline](../docs/cli.md). |
| `rows_copied`, `rows_estimated`, `bytes_copied`, `bytes_estimated`, `rows_per_second`, `bytes_per_second` | The copy. |
| `percent_complete`, `chunks_total`, `chunks_copied`, `chunks_verified`, `tables` | Progress in total and by table. |
| `lag_ms` | How far the target is behind, rounded up to an integer; 0 if it is unknown. |
| `retained_wal_bytes` | WAL that the source keeps for its moves. |
| `eta_seconds` | Estimated time left, or 0 if unknown. |
| `pause_ms` | The committed cutover's write pause, rounded up to an integer; 0 before it. |
| `total_pause_ms` | The sum of the write pauses of all attempts, rounded up to an integer. |
| `back_pressure` | The `tables` whose writes are [delayed](../docs/internals/back-pressure.md) now, `row_delay_ms`, and `total_ms` for the move so far. |
| `gate` | The [cutover gate](../docs/internals/cutover.md#before-an-attempt) that is running or has not passed, or `""`. |
| `waiting_for`, `error` | Text, or `""`. |
| `warnings` | Sessions that have written the tenant [without the guard](../docs/coexistence.md#cell-wide-jobs) in the last 10 minutes. |
| `verification` | `mismatch_count` and sample `mismatches` of the latest pass. |
| `attempts`, `phase_changes` | Each cutover attempt with the duration of its steps; when each phase began. |
| `reverse`, `retained_cells`, `copy_audits` | Reverse replication, the cells that hold an old copy, and their audits. |
| `next_commands` | What continues a move that will not continue by itself. |

The other commands print the messages of [operator.proto](../api/cellshift/v1/operator.proto) in the same encoding.

## Monitoring

These passages supplement [monitoring.md](../docs/monitoring.md).

### The dashboard

A process is `down` after 8 s without a call to the controllers, and stays listed for an hour. A mover or router that shuts down in order is not listed.

Open a controller's `--listen` address in a browser and enter a token, which stays in the tab's session storage. With the
read-only token the page has no actions. If the controllers use TLS, the browser also needs a client certificate of their CA.

1. The page shows the processes, and then the cells: faulty ones first, and the others by size. Select one to see its largest or busiest tenants.
2. Click **Move…** beside a tenant, or **New move** for any key. **Plan** runs the checks of `move plan`; without a blocking problem, start the move.
3. Follow it, and pause, resume, cut over, abort, revert or purge it.

The page refreshes every second from the controller that served it, and warns within 3 s when that controller stops answering.
It lists the failed moves and audits, every unfinished move and the 500 newest; the filter searches the tenant, cells and phase of each tenant's latest move.
A plot has a gap where its value is unknown. The neighbours' latency is that of routed requests, during throttled work.
Each controller keeps the plots in memory, so they start again when it restarts. A reverse proxy can serve the page below any path that ends with a slash.

After a lost response the page repeats the action, which a controller applies only once. After 30 s without an answer it says that the outcome is unknown.

### Metrics

| Metric | Type | Meaning |
|---|---|---|
| `cellshift_controller_cell_global_lag_seconds` | gauge | Age of a `cell`'s replica of the [global tables](../docs/global-tables.md), rounded down to 0.5 s. |

| Metric | Type | Meaning |
|---|---|---|
| `cellshift_mover_throttle_budget` | gauge | Busy streams that the [throttle](../docs/throttle.md) allows, by `cell`. `--log-level debug` logs each of its decisions. |
| `cellshift_mover_ledger_violations_total` | counter | Verifications voided by the [round ledger](../docs/internals/verification.md#round-ledger). Expected after a failover of the source, an asynchronous one of the target, a lost slot or a restored disk; otherwise report a bug. |

| Metric | Type | Meaning |
|---|---|---|
| `cellshift_router_connection_demand` | gauge | The share of a `cell` that the requests of the last 15 to 30 s have needed. |
| `cellshift_router_repeated_reads_total` | counter | Reads offered to a move's target to warm its cache, by `outcome`: `completed`, `skipped` or `failed`. The first failure with each SQLSTATE is logged. |

## Privileges

These passages supplement [privileges.md](../docs/privileges.md).

### The privileges of the cell's role

`cell add`, or a controller after an upgrade, creates the role `cellshift_cell_DATABASE` with a random password, and the authority stores it.
The role owns the schema `cellshift`. Every session of a mover, and every session of a controller that uses a table, logs in as it. `cell remove` drops it.
A second role, `cellshift_cell_DATABASE$replication`, has the same password and `REPLICATION`. It creates the slot and reads the log, and uses no table.

| It has | It does not have |
|---|---|
| The [privileges below](../docs/privileges.md#a-role-without-superuser) except `REPLICATION`, and from PostgreSQL 16 `pg_use_reserved_connections` and [`pg_log_standby_snapshot`](../docs/internals/replication.md#retained-log) | Superuser, `CREATEROLE`, `CREATEDB`, access to the content of the server's files, or `superuser_reserved_connections` |
| Membership in each table's owner | Membership in an owner that has superuser, `CREATEROLE` or access to the server's files. It is granted those tables instead, and a move does not defer their indexes. |

The role is also granted whatever has been revoked from `PUBLIC` in `pg_catalog`, such as `pg_stat_activity`, before or after `cell add`.
For a role that you have prepared, `cell add` and preflight print the missing grants.

A migration's new tables and owners are added in its own transaction, and so is read access that its `REVOKE` removes. `REASSIGN OWNED` fires no event
trigger, so the role also has `SELECT` of its own on the tables that the fence looks up, and the controllers add the new owner afterwards. The controllers restore the role's password and privileges when a login or
a statement fails, as after a failover that lost them.

The superuser's DSN stays with the controllers. They use it for these repairs, for `cell remove`, and to create the database of an
[isolated tenant](../docs/collisions.md#isolate). The schema `cellshift_admin` belongs to the superuser, and has no tables. One function [checks the free space](../docs/resources.md#disk) with `df`. The others grant the access above
and run the event triggers, which call the role's functions in a security-restricted operation. `cell prepare` adds [one that runs `sync -f`](../docs/throttle.md#the-flush-function).

### Logins

Every server of the cell must admit the role with a password, from the hosts of the controllers and movers. A line for `all` users does.
The login is tested with the role's memberships, so a `+group` line for a table's owner applies to it.

Admit `cellshift_cell_app$replication` in the same way; a long database's name is shortened in it. While a server refuses that role, the cell's role has `REPLICATION` instead,
and the controller logs the name. It notices a refusal within 10 s, and tries the role again at `cell add`, and when it or the primary restarts.

A cell that an earlier release has added keeps serving its tenants **as the superuser**. `cell list` shows that as its error, and the controllers try the role again every 10 s.

The database of an isolated tenant needs that role too, and then gets a role of its own. If that one is refused, the move fails with the line to add.

An owner that becomes privileged loses the role as a member at the next migration or restart of a controller.

If `pg_hba.conf` refuses the replication role, the cell's role gets `REPLICATION` instead.
A cell from an earlier release keeps working as the superuser until its role is admitted, and `cell list` reports that.

### Which owners must be trusted

| A role needs an entry if | Because |
|---|---|
| An index, constraint, default, generated column, partition key, statistics object, domain, cast, operator, policy, rule, view, materialized view or event trigger calls its function | Cellshift's role would evaluate it. A view can take a table's name during a move. |
| It owns an `IMMUTABLE` function | An index on it takes effect during its build, before an event trigger can refuse it. |
| A trigger that is `ENABLE ALWAYS` or `ENABLE REPLICA` calls its function, or with [global tables](../docs/global-tables.md#triggers) any trigger | It fires in a mover's writes. |
| One of those objects belongs to it and calls a function that uses its caller's privileges: `query_to_xml`, `set_config`, `setval`, `pg_terminate_backend`, a volatile function of text such as `dblink`, or one that the role cannot execute | The call would have Cellshift's privileges. |
| It owns a view with `security_invoker`, or links a temporary table to a permanent one or to the fence | The same. |
| It is one of several owners of the tables | An owner controls the fence's triggers on its tables, which read the other tables. |

`cell add`, `tenancy apply` and each new move refuse such a role, name the objects, and print the entry. From the end of `cell add`, the event triggers refuse a migration that would add one, with SQLSTATE `42501`.
Only `cell add` and moves count the owners. Instead of adding the entry, you can give a function to a superuser, and so trust all that it calls by name.

`CREATE INDEX CONCURRENTLY` and `ALTER DOMAIN` are checked by their text before they run, so a column that has the name of such a function needs the entry too.
Without an entry they need `READ COMMITTED`, and `ALTER DOMAIN` must be a top-level statement.

A cell whose objects are older than these checks keeps serving its tenants and finishes its moves. It runs those functions as if their owners were declared, until its next move or `tenancy apply` asks for the entry.

The event triggers, and Cellshift's own use of a superuser's DSN, never run its code as a superuser.

### The use of each privilege

| Privilege | Use | Without it |
|---|---|---|
| Membership in the tables' owner | Create and enable triggers, copy rows, set sequences | Refused |
| `REPLICATION` | Read the log | Refused |
| `session_replication_role` | Write rows without the application's triggers | Refused |
| `pg_read_all_stats` | See open transactions and standbys | Refused |
| `BYPASSRLS` | Find parents and copy rows | A move is refused if a policy applies to the role. If one is added later, then until the purge a write whose parent the role cannot see fails with SQLSTATE `55000`, also in a cascade, and `TRUNCATE` with `42501`. After a role loses `BYPASSRLS`, that protection starts at the controllers' next reconciliation. |
| `pg_signal_backend` | End another role's long writer at an operator's request | Only the owner's sessions can be ended. |
| The origin functions | Mark the mover's writes | [Consumers of the log](../docs/coexistence.md#change-data-capture) cannot skip them. |
| `wal_compression` | Compress the page images of a move and a purge | A purge writes about twice the WAL. |
| `pg_ls_waldir`, optional | Count the recycled WAL segments | The throttle [assumes the fewest](../docs/throttle.md). |
| `deadlock_timeout` | Let writers on contended rows finish before a freeze | A cutover can need several attempts. |

Until then, routers serve the cell, but preflight refuses its moves, a cutover or revert waits, no migration is checked for [untrusted code](../docs/privileges.md#trusted-owners), and the controllers fence a new table only after its migration.
An upgrade replaces the event triggers by itself only if the cell's DSN is a superuser's. Otherwise run that statement again.

### Managed services

**Nothing has been run on a real managed service.** `test/privileges` runs `cell add`, a move, a revert, a purge and `cell remove` on stock PostgreSQL 15 and 18,
as an administrator with `CREATEROLE`, `CREATEDB`, `REPLICATION`, `pg_monitor`, `pg_signal_backend`, the tables' owner and
`session_replication_role`, with event triggers that a superuser has added, on servers that refuse `pg_stat_get_wal_receiver()`. `cell add` names each privilege that a service lacks.

- A cutover waits for the standbys that `pg_stat_replication` shows. Aurora's readers share the writer's storage instead, so put only the writer's endpoint in the DSN, and do not read from them.
  A standby without `pg_stat_get_wal_receiver()` refuses a router's read of an `exporting` tenant, which then runs on the primary.

## Guarded roles

These passages supplement [roles.md](../docs/roles.md).

### Which roles are checked

An application's role is one that can log in to the database, and can read, update or delete a tenant's rows itself or after `SET ROLE`. Superusers and Cellshift's own roles need no entry.
A cutover repeats the check, and waits for a role that has gained access during the move. A revert does not, nor does a move that an earlier release began.
Names are spelled as in `pg_roles`. Only `unguarded_roles` takes patterns, and `guarded_roles` overrides them.

5. Let the other sessions reconnect. A move is refused while one from before step 4 remains, and the plan prints the statement that ends them.
   That includes the standbys of the cell's DSN that answered and were current at step 4. Reconnect the sessions of any other standby yourself.

`cell add` guards a role only in a database without tenants, one with a copy of a tenant, or one that has guarded it before. For any other cell, repeat `tenancy apply` afterwards.
To undo the guard, apply a file without the entry, and reconnect the direct clients. `cell remove` undoes it too.

- A `GRANT`, or a new owner, view, rule or inheritance, that lets an undeclared role use a tenant's table, itself or through a role of which it is a member.

PostgreSQL [cannot refuse a new membership](../docs/guarantees.md#what-postgresql-cannot-enforce), such as `GRANT app TO analyst`. `cell list` reports that role within about 10 s if the file has a guarded role.

A standby cannot run the check of logins for a session whose default is `SERIALIZABLE`, and refuses it. A cell therefore has no such check if a role, a database or the primary's configuration file has this default.
If you set one later, or only on a standby or in a client's startup options, run `DROP EVENT TRIGGER cellshift_login`.

### The restricted role

| Session | Tenants' tables | Other tables |
|---|---|---|
| Through a router, with a tenant | Yes | Yes |
| In a transaction after `cellshift.check_owner`, as in the `direct` package | Yes | Yes |
| Without a tenant, direct or through a router that has selected a cell | SQLSTATE `42501` | Yes |
| With the startup option `-c role=none`, or after `SET ROLE` | Yes, without a guard | Yes |

Tenants' tables are the owned and `shared` ones, tables without a rule, their partitions, the views and materialized views over them, and `tenant` sequences.
The other tables are those declared `global`, `local` or `reference`. `check_owner` must be a statement of its own, because PostgreSQL checks a statement's privileges before it runs.

| Work without a tenant | How |
|---|---|
| Migrations | [`cellshift migrate`](../docs/coexistence.md#migrations) adds `-c role=none` to `PGOPTIONS` and `DATABASE_URL`, unless `PGUSER` or that URL names a role that is not guarded. Set `PGUSER` for a migrator's role that has a default role of its own. |

Each guarded role gets a *restricted role*, `cellshift_restricted_NAME`, as its default role in the cell's database. `check_owner` returns to the login's own role until the end of the transaction.
A router's connections always have the login's own role, and it assigns the restricted one for each request without a tenant, in the same round trip.

The controllers copy the guarded role's privileges on schemas, routines and the other tables to the restricted role. They do so after `tenancy apply`, after a change of a table, and every 10 s,
which also repairs the default role after a restore. A new table has no grant, so it is refused from its first row.

With a superuser's DSN, or that of an administrator who may create roles and alter the guarded one, Cellshift does all of this itself. For [any other role](../docs/privileges.md#a-role-without-superuser),
`tenancy apply` and the plan print the statements for an administrator, once for each guarded role. Before `cell remove`, run `ALTER ROLE app IN DATABASE app RESET role` there.

## Other tools

These passages supplement [coexistence.md](../docs/coexistence.md).

### Migrations

| The command must use | Value |
|---|---|
| `PGHOST`, `PGPORT`, `PGDATABASE` and `PGOPTIONS` | The cell, and the setting `cellshift.migration`, which admits writes to fenced copies until step 3. A [guarded role](../docs/roles.md#what-a-guarded-session-can-do) also gets `role=none`. |
| or `DATABASE_URL`, if you have set it | Your URL with the same four values. One that starts with `postgresql+`, as SQLAlchemy's do, gets no `options` unless it has them. |

A router refuses the command's connections, unless they name the cell that is being migrated. So give Django `HOST`, `PORT` and `NAME` from these variables while `CELLSHIFT_CELL` is set.

A run fails if another one, or `--end`, starts before it has finished.

An unfinished copy lacks rows, and a paused one can lack a parent. Adding a foreign key to it can fail, and a write to a row
whose parent has not arrived is refused: let that move finish first. `immutable` tables stay immutable.
A `shared` row that the command inserts for a copy is not removed: if the owner's row has the same unique value, the move fails with a collision.

asyncpg ignores `PGOPTIONS`. Pass it `server_settings={"cellshift.migration": os.getenv("CELLSHIFT_MIGRATION", "")}`, and add `"role": "none"` for a guarded role.

### hide_unowned

A job that reads a whole table, such as a `SKIP LOCKED` queue, needs an [unguarded role](../docs/roles.md) or the startup option `-c role=none`. It then also finds the rows of fenced copies. Its write to one is refused, and it
finds the same row again. `move status` names such a session for 10 minutes, and also one that writes a moving tenant without a router
or `check_owner`. It takes one sample per cell about twice a second, so it can miss a rare writer.

That adds a restrictive policy. If the table has no row security, Cellshift also enables and forces it, with a policy that allows everything
as long as you add no permissive one. When you add a policy, the event triggers end FORCE unless you have run that too, and nothing is then hidden from the owner.
A cell without them refuses the option for such a table. `cell remove`, or a file without the option, undoes this.
If a policy was added without those event triggers, FORCE can be yours, so it stays. `cellshift migrate` then refuses, and prints the statements that keep or end it.

- A session still sees its own tenant, as named to a router or to the transaction's last `check_owner`, and `cellshift migrate` sees every row.
- The rows of a tenant that has left are hidden only from a statement that reads, or whose one write selects its rows with `SKIP LOCKED`. Any other statement
  sees them, so that the fence refuses its write with 40001. A cell-wide `UPDATE` or `DELETE` without `SKIP LOCKED` therefore needs `is_owned`.
- The statement's text decides. A query string with several statements and a write, `EXECUTE`, a statement with a word such as `update` in a dollar-quoted literal or in a function's text,
  and a function's query other than a plain PL/pgSQL statement count as writes.
- While a table has the option, every role can list the keys of the hidden tenants, because the policy does so as the querying role.
- Nothing is hidden from a role that bypasses row security, or in a query that names a partition.
- Under forced row security PostgreSQL refuses the owner's `COPY FROM` and `pg_dump`, unless it has `BYPASSRLS`. The tenant column cannot be retyped or dropped.
- `tenancy apply` refuses the option unless Cellshift's [role](../docs/privileges.md) has `BYPASSRLS` and is a member of the table's owner.

### Dumps

`pg_dump` needs `SELECT` on every table, and the schema `cellshift` holds keys and rows of tenants. The controllers therefore grant `SELECT` on it
to each role that itself owns, or is itself granted `SELECT` on, every table that has a fence trigger, and to which no row security applies. They revoke
those grants at their next check of the catalog after a role has stopped qualifying. A role that has never qualified keeps what you grant it,
but an installation or upgrade revokes what `ALTER DEFAULT PRIVILEGES` gives a role without `BYPASSRLS`, except on `cellshift.key_mapping`.

| Role | Dump |
|---|---|
| The tables' owner, a role with `SELECT` on all of them, or a member of either | Works unchanged. A [guarded role](../docs/roles.md) adds `--role` with its own name. |
| A superuser, or a member of `pg_read_all_data` | Works unchanged. Such a role reads the saved rows even where row security hides the originals. |
| A role under row security, with or without `BYPASSRLS`, or one that reads the tables through several roles | Grant it `pg_read_all_data`, or use `--exclude-schema=cellshift`. |

A dump without the schema has no fence. Its restore reports an error for each trigger named `*cellshift_*`. Restore a complete dump as a
superuser, because it has event triggers. Like any owner, [the cell's role](../docs/privileges.md#the-cells-role) must exist on the server first
(`pg_dumpall --roles-only`). Otherwise the restore reports an error for each of its objects, and `cell add` repairs them.
A restored database [refuses its tenants](../docs/recovery.md#a-restored-cell) until a controller has reached it.

A running `pg_dump` of either cell delays no move. If it locks a table whose [deferred index](../docs/internals/replication.md#deferred-indexes) is due, the index is built and used under the name
`cellshift_index_OID`, and the controllers rename it after the dump. The exception is a target that has gained a tenant during the copy: its indexes are built concurrently, which waits for the dump's snapshot.

### Extensions, publications and consumers

| Extension | On a cell with a move or an old copy |
|---|---|
| pg_partman: `run_maintenance` | New partitions cost a move nothing. A partition that the retention detaches becomes a table of its own, and a move waits until both cells have it. For those that a newer cell never had, `move plan` prints the declarations that leave their rows behind. |
| TimescaleDB | `cell add` refuses a database that has a hypertable, before any change. A later hypertable blocks the cell's moves. |

A publication `FOR ALL TABLES` includes the tables of the schema `cellshift`, and a subscription stops at the first change of a table that it lacks.
`cell add` refuses a database that has such a publication and a `pgoutput` slot, and warns if there is no slot. Replace the publication, with the
options that it had. In one transaction, that does not interrupt its subscribers:

If every consumer ignores unknown tables, pass `--allow-all-tables-publication` instead, and filter the schema `cellshift` out in the consumer.

A move deletes and updates rows on both cells, also in tables that the application only inserts into. PostgreSQL refuses that for a published
table without a replica identity, or whose row filter or column list does not fit it. [Preflight](../docs/preflight.md) names each such table.
`ALTER TABLE ... REPLICA IDENTITY FULL` suffices for a table without a key. If the publication is created during a move, the move and its abort
wait with PostgreSQL's error until the table has a replica identity.

A subscription can write to a cell. From PostgreSQL 16, its worker cannot defer a trigger unless it has `run_as_owner`, so the fence checks each row at once. On a cell that a tenant has left, a parent must therefore precede its children. Otherwise the worker stops with SQLSTATE `55000`, and prints the `ALTER SUBSCRIPTION` that lets it continue. With that option, the tables' triggers run as the subscription's owner.

A consumer sees a move as ordinary changes: inserts on the target, every later write on both cells while the reverse replication runs, and
deletes at a purge or an abort. A replicated update can arrive as a delete and an insert, and several updates as one.
**A consumer that merges several cells must not apply the mover's deletes to the tenant's only copy.**

So a move is refused while either cell's database has another logical slot that the tenancy file does not list. A purge or an abort waits for the same line,
also if the slot is created while it runs. List a slot once its consumer follows the table below. A slot on a standby is not seen.

| Consumer | What to do |
|---|---|
| One copy of all cells, or a stream of events | Skip the transactions whose replication origin starts with `cellshift_`. A subscription does that with `origin = none` (PostgreSQL 16 and later), and `test_decoding` with `only-local`. Each of the application's writes then appears once, on the cell that accepted it. |

- On a replica of global tables, each change of a global row has such an origin, but its commit and a deletion's cascades have none. That needs a free origin among at least five. A consumer that tests only whole transactions must take those tables from the home alone.

A subscription can also write to a cell. From PostgreSQL 16, give it `run_as_owner` if it can insert a child before its parent.

PgBouncer in transaction mode has one pool for each tenant in a database's name. A session-level `SET` of the tenant fails with `55000`, because the next client would inherit it.
PgBouncer refuses the startup parameter `options`, and `ignore_startup_parameters` would discard the tenant.

### Switchovers and identity

Put the other settings that `cell check` prints there too, because Patroni overrides `ALTER SYSTEM` for some. A failover to an asynchronous standby [can lose acknowledged writes](../docs/guarantees.md#assumptions), with or without a move.

A switchover of the target keeps a move's verification, and one of the source repeats it: see [Failovers](../docs/internals/verification.md#failovers). The tests switch both cells over under Patroni 3.0.

The authority and the table `cellshift.cell_identity` hold the cell's ID, which survives `pg_upgrade` and a restored dump.

| Event | What to do |
|---|---|
| `pg_upgrade` at the same address | Nothing, unless the cell has a move or a reverse replication: from PostgreSQL 17, `pg_upgrade` refuses its slot. Delete `pg_replslot/cellshift_*` in the stopped server's directory; the move then compares and repairs its copy. `cell add` still replaces the DSN. |
| A dump is restored into another database | Stop the old database, and run `cell add` with the cell's name and the new DSN. It refuses while the old DSN accepts connections. Writes since the dump are lost, and tenants that have left since are fenced again. |

## Resources

These passages supplement [resources.md](../docs/resources.md).

### Connections

The coordinator counts each primary's connections every second, and divides those that PostgreSQL does not reserve:

| Part | Size | Of 600 |
|---|---|---|
| Controllers and movers | A sixth and at least 20, or what they hold | 99 |
| Direct clients | What they hold, and a twentieth as headroom | 29 and more |
| The routers' [budget](../docs/router.md#connection-shares) | The remainder, and at least a tenth. Cells with the same hosts get equal parts. | up to 469 |

`cell list` shows the connections that routers, Cellshift and other clients hold, with `--json` also the router that holds the most, and [the metrics](../docs/monitoring.md) also the budget and the demand.
With [global tables](../docs/global-tables.md), Cellshift holds one more connection to the home for each other cell.
The `CONNECTION LIMIT` of a role or database is not taken into account.

A mover opens a tenth of `max_connections` (up to 32) each for reading and writing, and about 4 per job. It runs one move, one reverse job, one copy audit and one
cleanup per 30 connections, and the others wait. If fewer are free when it first connects, it uses fewer, and those two pools stop growing at the headroom.
A move fails at its start, and so does `move plan`, unless clients leave 16 connections and the headroom free on both cells.

Each controller keeps one session on both cells of every move and reverse job. So a sealed tenant recovers although clients have taken every other connection, unless all controllers restart meanwhile.

### Disk

An [isolated](../docs/collisions.md#isolate) cell without a capacity of its own shares that of the cell on its servers.

| Situation | Effect |
|---|---|
| By the [estimate](../docs/preflight.md#estimates), the move would fill the target beyond 90% of its capacity | Preflight refuses it. If the target has an old copy of the tenant, the plan only warns. |
| The target's database and WAL exceed 95% during the copy or the index builds | The controllers fail the moves that are loading it. |
| A measured volume lacks the space for the remaining rows, or would keep less than a tenth of its size free, at most 1 GiB | The copy stops or does not start, and the cell counts as full. |
| A cell is full for 25 s before the move is ready, and the move makes no progress | The move fails, with or without a capacity. |

Until it is ready, the move of a tenant above 16 MiB holds a sixteenth of its size, at most 64 MiB, as a temporary table in each tablespace that it
writes to. The first error releases that reserve, so residents can write, and the vacuum has room.

In a purge, and after an abort or a failure, the mover vacuums each table in which at least 1% of the rows and 4 MiB are dead. That returns the pages at a table's end to
the file system. Other pages, and those of indexes, become reusable, and still count against the capacity. The vacuum yields to a migration.

A full WAL volume stops the server, and no mover can then free space. Preflight therefore requires a `max_slot_wal_keep_size` of at most twice
the WAL budget on both cells. The server applies it at each checkpoint, also while no controller runs.

A controller whose volume has less than 32 MiB free refuses operators' changes, except for an abort, a pause, a backup and the removal of a member. Below 1 MiB
it deletes its file `reserve` of 16 MiB, so that cutovers in progress can finish.

A mover needs a writable `$TMPDIR` for the compressed keys of [open transactions](../docs/internals/replication.md#capture) above about 220,000 rows. Without it, the moves of that cell retry and name the error.

### Locks

A query locks each partition that it does not exclude, and all of its indexes. The server's sessions share
`max_locks_per_transaction` × (`max_connections` + `max_prepared_transactions`) locks.

| Work on a table with more than 64 partitions and indexes | Locks |
|---|---|
| Copy, verification, audit, purge | About 64 per chunk, by ranges of the partition column. The cells' layouts may differ. |
| A round | The partitions of its keys. Above 1,024 locks it uses a transaction per range. |
| Preflight | All, in as many sessions as fit in a quarter of the lock table, and at least one |
| A lookup from a related table; hash partitions; a partition key that is an expression, or is not in the table's key | All. The move's streams, and the transactions of its rounds, are limited in the same way. |

Preflight refuses a move if one table and its related tables need more than the whole lock table. The limits apply to each job separately.

A move reads a few partitions at a time where it can, but some steps lock them all.

### Timeouts

| Waiting for | Timeout | With `--cancel-writers-after` |
|---|---|---|
| Any other transaction: at the slot's creation, at the start, or after it has used a row that the tenant takes | 1 hour | Each is cancelled once it has delayed the move for that long, **also another tenant's**. |

A timeout is at least 100 s per GB that the move has copied, and the flag's value is added to it. A restarted mover starts the sums again.

| Error | Timeout |
|---|---|
| A full disk | 25 s |
| [A refused row](../docs/values.md#data-errors) | As long as the move has run, from 5 s to 15 minutes |
| Another refused statement, such as one that lacks a privilege | The same, but at least 30 s |
| Contention, a connection that is lost although the cell accepts new ones, or any other error | 15 minutes |
| The schemas differ, a table has no rule, the fence needs a repair, or a resident [references a deleted row](../docs/references.md#when-it-is-checked) | That of a [wait](../docs/resources.md#waits) for the first three |

An abort is repeated until it succeeds.

## The throttle

These passages supplement [throttle.md](../docs/throttle.md).

### Preparation

| What harms the clients | Remedy | Needs `--tenant` |
|---|---|---|
| The kernel writes hundreds of megabytes of dirty pages in one burst | [The flush function](../docs/throttle.md#the-flush-function), and `backend_flush_after` | No |
| Page images are half of the WAL | `wal_compression = lz4`, if it was off | No |
| A new WAL segment is filled with zeros while every commit waits | `wal_init_zero = off`, and `min_wal_size` equal to `max_wal_size`, so that the server reuses its segments | Yes |
| A checkpoint writes the indexes, and causes page images | A large `max_wal_size`, and a `checkpoint_timeout` to match | Yes |

`max_wal_size` becomes six times the indexes of the two largest tables, and at least 16 GiB, but at most 80% of what the cell's
[`--capacity`](../docs/resources.md#disk) leaves after the copy. Without a declared capacity it becomes 16 GiB. No setting is lowered.

- The WAL then takes that much disk space, and a recovery from a crash replays up to that much. Restore the settings after the last move.
- The cell keeps the original values in `cellshift.original_setting`, through any number of preparations.
- If the role may not run `ALTER SYSTEM`, as on a managed service, the command prints the statements and exits with 1.

PostgreSQL extends an index with pages of zeros, and no setting starts their writeback. So `cell prepare` creates `cellshift_admin.flush_file_system()`, which runs
`sync -f` on the database's file systems through `COPY TO PROGRAM`. A mover calls it ten times a second during throttled bulk work, on one more connection.

- It belongs to the superuser, takes no argument, and is granted to the cell's role only. `--restore` drops it.
- It also writes other files of those file systems early, such as the temporary files of large sorts.
- It needs a superuser's DSN, also in `cell add`, and a shell with `sync -f` on the server. Otherwise the command warns, and applies the settings alone.
  `sysctl vm.dirty_background_bytes=4194304` on the server's machine has the same effect, and also suits a synchronous standby.
- With neither, commits can stall for a second, and [the throttle slows down](../docs/throttle.md#signals).

### The WAL's rate

While a cell has clients, its settings limit the WAL that bulk work writes to it. The throttle notices a change within seconds.

| Setting | Limit of the WAL, MiB/s |
|---|---|
| `max_wal_size` | What causes one checkpoint a minute, from 16 with the default up to 112 at 12.5 GiB |
| `wal_init_zero = on` | What fills the recycled segments in 4 s, and at least 16. A plan, a vacuum, and a role without `pg_ls_waldir` count on them only if `min_wal_size` keeps all. |

### Budget

Preflight, copy, verification, the target's vacuum, the copy audit and the purge run as *streams*, by default at most 16 per move. [Rounds](../docs/internals/replication.md#rounds) are not throttled.

Each cell has a *budget* of busy streams, about one core each, which one mover's jobs share. It is 2 on a cell with clients, which is a copy of about 60 MB/s with its verification.
It starts at 1, and no signal takes it below 0.25. A cell without clients is limited only by its standbys.

| Work | Allowance for each stream of the budget |
|---|---|
| Copied or deleted bytes | 40 MiB/s. A copy costs its source a quarter of that. |
| The time of a check, a comparison, a vacuum or a deletion, beyond 25 ms | One second per second |
| WAL, by the server's own counter, beyond its rate without the move | Half of the rate above |
| Pages read from outside `shared_buffers`, likewise | 192 MiB/s |
| Dirty pages evicted from `shared_buffers`, likewise, from PostgreSQL 16. These are random writes. Only a copy's target has this limit. | 24 MiB/s |

The mover compresses its page images, and freezes a table after each 128 MiB, before a checkpoint makes that cost another image.
A copy still slows down while a checkpoint's page images multiply its WAL, to a budget of 1/64 at the least. A peak of 1.25 times the WAL's allowance pauses the work within 40 ms.
The vacuum of a purge or an abort is one statement per table, and paces itself at half of the WAL rate.
A purge of interleaved rows passes up to 40 MiB of a table's pages a second for each stream. Each stream of a copy audit or of another purge loads 1,000 to 32,000 pages of its table a second, divided by the cell's jobs, and is not paced above that. The rate follows the server's page loads, and falls while commits wait for the disk. A statement stops pacing itself after a minute, and while a session waits for it or for a table lock.

A chunk holds its snapshot while it is paced: a minute or two at a `--max-rate` of 600 kB/s. When any session waits for a table lock, as a
migration does, the chunks in flight finish at full speed and their streams wait afterwards.

Before and during the cutover of a tenant with 200 changes a second, and for a second afterwards, no stream starts on either cell and every copy waits. That includes unthrottled moves and other movers.
A statement in progress continues, also a vacuum or an index build. After 10 s of attempts, one move suspends the others for at most a quarter of the time.

### Signals

The budget changes by 5% a second, and up to 15% when a signal is far above its limit. Each *baseline* is from the first 5 s of the copy, so it includes the fence's own cost.

| Signal | Source | The budget falls above |
|---|---|---|
| Median latency of statements, and of commits | The routers, for the tenants that are not moving | 1.3 times the baseline, plus 1 ms and 3 ms |
| WAL flush time | The median of the mover's own small commits, unless the routers report commits | 1.3 times the baseline, plus 3 ms |
| Active backends | `pg_stat_activity`, which includes direct clients | 1.5 times the baseline, plus 2 |
| Standby lag | `pg_stat_replication` | 500 ms, by a quarter twice a second. An asynchronous standby that is 5 minutes behind counts as delayed, and only has to flush in time. |

The p99 has two circuit breakers.

| Condition | Effect |
|---|---|
| 5% of the requests exceed the baseline's p99 by 20% and by 5 ms, for 3 s | The budget halves. |
| In two of three periods of 30 s, the p99 is twice the baseline's, and 10 ms above it | The budget halves, and takes seven minutes to return. Stalls that remain at a budget of 0.5 count as the cell's own. |

The bulk work never stops for a measurement. If a signal is still high at the minimum budget, the cell's own load has changed, so 10 s at that budget give new baselines.

With `--deadline`, a copy runs at the rate that ends it in 80% of the time, and at least at 10 MiB/s. If that needs more than the default budget, the budget may rise to 8,
and the WAL rate with it, as long as the signals allow. The harm of a higher rate shows only at the next checkpoint.

- Two movers on one cell have a budget each. The WAL and the page reads that they count are the server's, so those allowances are roughly shared.

- A server reports its page counters seconds late, and a statement paces only the pages of its own table. Those of indexes and of referencing tables can saturate a slow disk's random writes, and stall the cell.
- If a table's random indexes exceed the target's memory, and [tiles](../docs/internals/replication.md#tiles) do not apply, each row costs random writes, and the copy falls to about 1,300 rows a second.

## Other systems

These passages supplement [comparison.md](../docs/comparison.md).

### What their cutovers taught this one

| Source | Observation | In Cellshift |
|---|---|---|
| Ghostferry | Most verification precedes the write lock, and only a remainder runs under it. | [The same split](../docs/internals/verification.md#comparison): the pause compares only the keys of the last round. |
| Ghostferry | An error under the lock ends the process before the unlock callback. | The freeze ends with its connection or after a timeout, and any controller recovers the attempt. |
| Vitess | Transactions that were open at the switch [committed on the source afterwards](https://github.com/vitessio/vitess/pull/9481). The position to catch up to was [read before the last writers had finished](https://github.com/vitessio/vitess/issues/16563). | The freeze waits for the tenant's writers. The last round's snapshot and marker follow it. |
| Vitess | After a partial failure, [routing rules and deny lists disagreed](https://github.com/vitessio/vitess/issues/17326), and the tables were unavailable. | One compare-and-swap decides the [cutover](../docs/internals/cutover.md). Controllers then make both fences agree with it. |
| Vitess | One tenant's traffic cannot be reversed, because the target cannot stop that tenant's writes alone. | Every cell has a per-tenant fence, so a revert is an ordinary move. |
| Citus | A writer locks before it reads the placement, so it cannot use a stale one. Reads take no such lock and do not delay a move. | The trigger checks ownership under the tenant's lock. Reads are checked, but take no lock that a freeze waits for. |
| PgDog | A client that bypasses the proxy keeps writing to the source. Several proxies need a control plane to cut over together. | The source itself refuses the write, so a stale or bypassed router is safe. |
| Citus, native | Publishing a table without a replica identity makes its updates and deletes fail, and a row filter can use only that identity's columns. | The publication is empty, and the trigger [logs keys](../docs/internals/replication.md#capture). |
| Native | Schema changes and sequence values are not replicated, and a constraint violation stops the subscription. | A move waits for equal schemas and verifies again. Cells get disjoint sequence ranges, and preflight finds [collisions](../docs/collisions.md). |
