# Details of the move's mechanisms, the router and the tests

The manual states what most readers need. These passages have the rare cases, the exact thresholds and the earlier measurements behind its pages on the internals and the router.
[The glossary](../docs/internals/architecture.md#glossary) defines most of their terms.

| Other term | Meaning |
|---|---|
| Admission | The result of a read guard, cached for a pool's connections to one server |
| Assignment | The record that a [`shared` row](../docs/shared-rows.md) moves with one tenant |
| Claim | The fence's [reservation of a parent key](#keys-of-an-import) for an import, or of a tenant key for one cell |
| Hold | A period in which routers delay the tenant's new [long transactions](#long-writers), or the fence delays the [ends of its edges](#pending-keys) |
| Marker | A commit of the mover, up to which a round reads the log |
| Sweep | The [comparison](#comparison) of a table in physical order |

## The cutover

These passages supplement [cutover.md](../docs/internals/cutover.md).

### Before an attempt

At peak load the mover's CPU on the source delays clients more than the pause does, so it works in this order:

| Order | Work | Rounds meanwhile |
|---|---|---|
| 1 | The gates. They do not scan the references of a tenant above 64 MiB, which the copy and the rounds have checked. They scan a polymorphic table that has no index on its type. | At the [background interval](../docs/internals/replication.md) of up to 2 s |
| 2 | The preparation. The mover raises the target's sequences, opens its connections, plans the steps' statements, and makes routers [read the tenant's state](#the-read-guard) in each round trip. | None |
| 3 | Rounds without an interval. Each applies the changes of the one before, until one takes at most 15 ms + 8 round trips, or as long as its predecessor. That limit doubles every 500 ms. | |
| 4 | The attempt, at once. | If it must wait for a transaction: at three times a round's duration, between 40 and 250 ms |

Gates that have passed stay valid for 15 s, or ten times their duration, also after an attempt whose freeze timed out. Any other failure repeats them.
A tenant is *busy* from 200 changes a second. Its rounds after an interval use two connections for the rows and two for their references, unless that would take over 2 s.
Its [copy audit](../docs/recovery.md#the-copy-audit) starts 3 s after the reverse job.
Creating a replication slot waits for every write transaction of the server, so the coordinator creates the target's slot for reverse replication when the move starts. A large copy has that slot only for its last 512 MiB or 2%.

A mover runs its cutovers into one cell one at a time, so that they do not take the processors from each other's pauses. Each delays the next by at
most 500 ms, and a tenant without recent writes does not queue. After an aborted attempt, the delay before the next one doubles, up to a minute.

#### Preparing the target's statistics and cache

Before the first attempt, other than of a revert, the mover does work that would otherwise stall the tenant after the flip:

| Step | When | What |
|---|---|---|
| Vacuum | Dozens of small tables have passed the target's autovacuum thresholds | The mover vacuums or analyzes them, under the throttle. For a large tenant it starts on the verified tables during the copy, and a move that is `ready` does not wait for the request. Tables with autovacuum options of their own are left out. |
| Cache warming | The tenant is larger than the target's `effective_cache_size` | For 30 s, routers [repeat a sample of its reads](#reads-repeated-on-the-target) on the target. |

### Steps

| Step | Where | What | If the mover stops here |
|---|---|---|---|
| Prepare | Authority | Record the attempt, and announce it to the routers, which hold new transactions. Wait [up to 20 ms](#the-wait-for-writers), so that open ones reach their first write. | A controller aborts the attempt after [its timeout](#timeouts-of-an-attempt). |
| Freeze | Source | Take the tenant's lock. Writers in flight finish, new ones wait, reads go on. Concurrently the target records that the attempt has begun. | The lock ends with the connection, or at its timeout. |
| Drain | Mover | The final round up to its commits, concurrently with the checks of the catalogs, the sequences and the referenced rows. | The same. |
| Seal | Both cells | The source checks the two ledgers and commits the state `sealed`, which refuses reads and writes. Concurrently the target commits the round and then the *drain record*, durably on its standbys. | A controller aborts the attempt and unseals. |
| Sequences | Both cells | If the tenant has sequences of its own, exhaust them on the sealed source, and give the target's sequences their positions. | A controller aborts the attempt, which restores them. |
| Global tables | Both cells | If there are [any](../docs/global-tables.md#promises), wait until the target's replica is as new as the source's. That takes three more round trips, and at most the drain's timeout. | A controller aborts the attempt. |
| Commit | Authority | If both have succeeded, compare-and-swap the route to the target. **The only grant of ownership.** | A controller activates the target. |
| Activate | Target | The grant takes effect, and the waiting requests are served. | A controller repeats it. |

After an aborted attempt, the mover ends its open transactions on the target before the next round, because a delayed commit would restore old rows.

### Round trips in the pause

The pause is the wait for the writers in flight, the servers' work, and usually seven round trips. Where one step depends on another, the server keeps the
order, so the mover need not wait for an answer. `TestPauseTakesSevenRoundTripsOfTheMover` in `test/faults` counts, in a round with a search for new rows, all but the one between the controllers.

| | Source | Target | Order |
|---|---|---|---|
| 1 | Freeze; marker; snapshot | Begin the attempt; read the ledger | A second session waits for an advisory lock that the freeze releases. The seal checks that the marker follows the freeze. |
| 2 | Read the changed rows | Delete their old versions | |
| 3 | | Write the rows, read them back, check their references | |
| 4 | Check the ledgers; seal | Check the claims; commit; record the drain | A check that finds a row aborts its transaction. The drain record waits for the transactions, and fails unless all have committed. |
| 5, 6 | | | The authority commits: to the leader, and from there to a follower. With an external etcd, or shortly after a controller has failed, the commit can take one more. |
| 7 | | Activate | |

A foreign key to a row that does not move adds two to four round trips after step 4, which [search for deletions](../docs/references.md#when-it-is-checked) on the target.
With standbys, step 4 also waits for their replay. A final round takes more round trips, all before the seal, if it has:

- a change in a table whose rows other owners can reference: one more, to ask the target which rows are new;
- a [recorded write](../docs/references.md#when-it-is-checked) since the last gate;
- a [pending key](#pending-keys), also a neighbour's;
- an inserted parent whose children lack a foreign key and are parents themselves;
- the [first reference to an older shared row](details-of-tenancy.md#how-it-works), or a changed or missing copy of an immutable row;
- a table with a deferrable unique index, or a unique value that another changed row still holds;
- a table that it [updates in place](#updates-in-place): up to five more;
- keys in the spool.

### Standbys in the pause

The drain record and the seal wait for every streaming standby of their cell. Before an attempt, each standby gets 500 ms to replay a commit.
A standby in the cell's DSN that answers but does not stream also delays the attempt. So does a host in either cell's DSN that neither accepts nor refuses a connection, and was not a primary when it last answered,
because it can be a standby that is cut off and has not noticed. If it will not be promoted, run `cell add` with a DSN that omits it.

| A standby that takes longer | Effect |
|---|---|
| Has not received the commit, or is synchronous | The move waits, and its status names the standby. |
| Is listed in the cell's DSN, and has no `recovery_min_apply_delay` | The same. |
| Any other | It is *delayed*: the pause waits only until it has flushed the WAL, all of which a promotion replays. |

A cancel request ends a commit's wait for the synchronous standbys, and PostgreSQL then reports success with a warning. Controllers and movers close the connection at that warning, so the step has failed.

A router's [standby read](#reads-from-standbys) waits for the replay by itself. A direct `check_owner` refuses on every standby.

### Timeouts of an attempt

Before an attempt the mover measures its round trip R to the more distant cell. The attempt may pause writes for the setting [`max-pause`](../docs/operations.md#scheduling),
or for what the move's [earlier pauses](#the-total-pause) have left, if that is less. Of that time, 6 R are reserved for
the freeze, the seal, the commit and the activation. The rest is shared as follows (`internal/mover/cutover/limits.go`):

| Limit | Value |
|---|---|
| The drain | 500 ms + 20 R. After 5 s without a round that is short enough, twice the slowest recent round; after a drain that has timed out, twice its limit. At most three quarters of the rest. It also gets what the freeze has not needed of its timeout. |
| The wait for writers in flight | At most what the drain leaves: about 3 s by default |
| The server ends the freeze of a silent mover | 500 ms after the drain's limit |
| The controllers take over | After the sum of the attempt's limits, at most 5 s, and not before `--cutover-timeout` |

No attempt follows a round that was too slow for the drain's limit; if the rounds stay that slow, [back-pressure](../docs/internals/back-pressure.md) applies. A standby of the source that is slow to replay the seal can add 500 ms + 4 R.

#### The total pause

The authority adds up the pauses of a move's attempts, including aborted ones, and `move status` shows the sum. If a controller had to complete an attempt, it counts as
the sum of its limits plus 500 ms; a further wait for a failed cell or for a quorum does not count. The limit is `--max-total-pause`, 5 s by default.
When the remainder is too short for an attempt, the tenant stays writable on the source, and the move [waits](../docs/resources.md#waits) for `move limits TENANT --max-total-pause DURATION`.

#### The wait for writers

From the request on, the mover samples the age of the tenant's oldest open writer. Under a steady load, that is distributed as the time which a freeze would wait.
M is the median of the last 16 samples, of writers that have ended and were younger than 480 ms.

| Limit | Value |
|---|---|
| The delay between the announcement and the freeze | M / 2, at most 20 ms |
| The age from which a writer is *long* | 3 M |
| The freeze's timeout | 6 M |

The last two are between 30 and 480 ms. The minimum doubles with every second aborted attempt, and every 2 s for which writers below 480 ms have delayed the cutover.

### Long writers

A *writer* is any transaction that holds the tenant's lock, which [a neighbour's can](#neighbours-transactions). A freeze that waits
for a long writer stalls every other write, so the mover first waits for a moment without one. If none comes, it intervenes, at growing intervals of up to a minute, and at most nine times unless it may cancel writers.

| Intervention | When | Effect |
|---|---|---|
| Hold | First and second of every three | For `max-pause`, and at most 4 s, routers [delay new long transactions](#long-transactions). Open ones finish, short ones continue, and an ordinary attempt follows. The mover starts no round that could outlast the hold, and polls the writers instead. |
| Long freeze | Third of every three, if the writers are shorter than the longest wait for writers in flight | An attempt waits that long, and stalls all of the tenant's writes meanwhile. This covers direct connections, and transactions that routers cannot predict. |
| None | A recent writer has lasted 5 s, which is longer than any write may wait | `move status` names the writers and the remedy. |
| Cancellation | The move has `--cancel-writers-after`, and long writers have delayed the cutover for that long | A hold, and near its end an attempt. While its freeze waits, the mover terminates each writer that is or becomes 1 s old. Other writes stall for up to that second. A writer that was waiting for a terminated one gets time to finish. |

Without the flag, only a guarded writer whose client has been silent for a minute is cancelled, such as one of a suspended router.
Overlapping writers that outlast both a hold and a long freeze then [fail the move](../docs/resources.md#waits).

| A cancelled writer | Gets |
|---|---|
| Through a router | FATAL `40001`. It gets `08007` if its `COMMIT`, an autocommit query of the simple protocol or a procedure was running. |
| On a direct connection | FATAL `57P01` |
| One whose commit waits for the WAL or a standby | Is not cancelled. |
| A prepared transaction, or a session that [Cellshift's role](../docs/privileges.md) may not terminate, such as a superuser's | Is not cancelled. While one blocks the cutover, no other is, and `move status` names it. |

### Pending keys

When a row with children gets another parent, tenant or key, a concurrent transaction can write a descendant without logging it. If the row's key is
the tenant's, the cutover [waits for the transactions](#links-that-change) that had written a descendant table by then, and `move status` names one. It never waits for a reader,
or because of a row that has left the tenant. A deleted row [delays it](../docs/references.md#rows-without-a-tenant) only if children remain.

While such changes keep blocking the cutover, the mover *holds* the tenant's edges for `max-pause`, and at most 4 s. No hold starts while an awaited transaction has blocked it for 5 s.
A hold concerns the writes that end an edge of a row which is or becomes the tenant's:

| The write's transaction | In a hold |
|---|---|
| Has written no other row of the tenant, has no open savepoint, and blocks no other session | Waits, as for a freeze. It continues if the hold ends, and is refused with `40001` after the flip. The cutover does not wait for it. |
| Any other | Passes, because its wait could delay the cutover. If two holds have not sufficed, the third refuses it at once with `40001`. Routers repeat such a request if they can. |

### An attempt without a decision

If the authority does not answer after the seal, the target breaks the tie. The mover *voids* the attempt on the target after 1.2 s, and only then
unseals the source. A controller without a quorum does the same shortly after its recovery is due, or applies the decision if its mirror has one.
A router that is cut off from the controllers does it 2 s after the seal, with its client's role: the target answers a committed void with the attempt's secret token, for which the source unseals.
Of an attempt's void and its activation, only the first succeeds.

| State when the quorum returns | Result |
|---|---|
| Voided, and not committed | The attempt is aborted. |
| Voided, and committed | The commit is *rolled back*: the route returns to the source at a new epoch, and the move continues. Until then routers find the source by the hint in the target's refusal. |
| Committed, and the target has restarted or failed over between the freeze and the activation | Rolled back too, because a promoted standby or a restored disk can lack a void. For the same reason, that target refuses a void. |
| Committed, and the source says that it was unsealed | Voided again and rolled back, because a target that is restored with its memory can lack the void. |

Reconciliation does not seal the source of an open attempt, and no reverse job or purge starts before the activation.

If the mover fails too during a long freeze, the tenant is served again within `max-pause` + 0.5 s. A router that has seen the attempt, and has no request of the tenant, tries one role of its users file each second for the void.

## Back-pressure

These passages supplement [back-pressure.md](../docs/internals/back-pressure.md).

### Limits

| | |
|---|---|
| A transaction | Is delayed until at most 1 s after its start, and for at most half of its `statement_timeout` and `transaction_timeout`. |
| A move | Delays writes for at most `--max-back-pressure` in total, 5 minutes by default. The source keeps the sum, so a new mover continues it. `--no-back-pressure` disables the delay. |
| Never delayed | Transactions that only read, or write only other tables; other tenants' transactions; `cellshift migrate`. |
| The mover fails | The delay ends after 2 s, because the mover renews it four times a second. The next mover resumes it before its first round, and adjusts it once 128 keys have measured a table's cost. |
| No back-pressure in effect | The planner removes the delay from the triggers. |

### When it applies

| Event | Condition |
|---|---|
| Start | A cutover is allowed, and every chunk is verified, or is copied and awaits a complete round. At least two rounds in a row, and 5 s of them, have been too slow for any [drain](#timeouts-of-an-attempt) by more than 60 round trips, have had at least 100 keys, and have not shrunk the backlog by a quarter. One round suffices once a move has applied back-pressure, and after 5 s of a running round whose keys' costs predict that result. |
| Choice of the tables | They are the most expensive ones that together take 80% of a round. Their limit is half the rate at which that round has applied their changes, or is predicted to. A faster round raises it. |
| Adjustment | Each second the row delay is multiplied by the ratio of their rate in the log to that limit, between 0.5 and 4. |
| Attempt | It follows when the rounds are short, or no longer get shorter. |
| End | The cutover commits or is no longer allowed, the writes have stayed below the limit for some seconds, or the move has used its time. If even 1 s per transaction does not shrink the backlog, the delay stops for a minute. |

While the target is behind and no delay is in effect, `move status` names the tables and the remedy, and the move fails at its [timeout](../docs/resources.md#waits).

### Where a transaction waits

The fence computes the delay, because only it knows which rows a statement writes.

| Client | Waits | Effect on others |
|---|---|---|
| Through a router | In the router, between the commit and the response. The fence announces the delay in a notice, which the client does not get. | None: the transaction has released its locks and its pooled connection. |
| On a direct connection, or through a router of an earlier release | In the trigger, with its locks. | The mover reads the lock table every 20 ms. A transaction for which any session waits, such as a neighbour, a locking read or the freeze, is delayed no further. It keeps its connection, also in a pooler of your own. |

So direct writers that always wait for each other's rows are slowed little, and a statement that runs for more than a second before its triggers fire is not slowed at all.

## The fence

These passages supplement [fence.md](../docs/internals/fence.md).

### States

Every change of state is a compare-and-swap on the state, the route's epoch, the cutover attempt
and the mover's generation, so a late call from a paused process has no effect. The installing
role can read the states from the view `cellshift.status`.

### SQL interface

| Function | Result |
|---|---|
| `cellshift.check_owner(tenant text, max_wait_ms integer DEFAULT NULL)` | Raises a refusal unless the cell owns the tenant now. It waits only on an [unconfirmed server](../docs/recovery.md#a-restored-cell) and works at every isolation level and in read-only transactions. It refuses on a standby. For a [guarded role](../docs/roles.md) it also restores the login's privileges until the transaction ends. `max_wait_ms` shortens this transaction's wait for a freeze; 0 refuses at once. |
| `cellshift.is_owned(tenant text)` | The same test as a boolean, true for NULL. A job that crosses tenants adds `WHERE cellshift.is_owned(organization_id::text)`. |

Both functions take an ACCESS SHARE lock on `cellshift.export_reader` for an `exporting` tenant. Before it changes the old
cell's copy, reverse replication waits for the holders of that lock and for the transactions that were open when the move began.
A purge waits for every transaction, and both for the tenant's routed `CALL` and `DO` statements, which hold an advisory lock. A rollback to an earlier savepoint releases the lock. Both functions therefore also refuse a transaction during which the tenant has left and returned.

A refusal has SQLSTATE `40001`, the error field CONSTRAINT `cellshift_fence`, and this DETAIL:

```json
{"tenant": "42", "state": "sealed", "owner": "cell-2", "epoch": 1}
```

The transaction was not applied. `owner` is a hint and can be empty. `epoch` is the route's epoch
when the cell entered the state. `state` is a refusing state from above, or one of these:

| State | Cause |
|---|---|
| `frozen` | A write waited for a cutover until 5 s after the start of its statement, or met a [hold that refuses it](#pending-keys). |
| `stale` | The snapshot of a REPEATABLE READ or SERIALIZABLE transaction precedes a seal or an activation, or the tenant has left and returned during the transaction. The start of a move and a released freeze do not cause it. A neighbour's seal does only for a row that may have become that neighbour's: see [below](#what-happens-to-a-write). |
| `outdated` | Only for a router: the cell has the tenant at a lower epoch than the route. It was restored to an earlier time. |
| `unconfirmed` | The tenant was `exporting` before a failover, and the promoted server may have missed the seal. A controller confirms or seals it. This does not apply to the reverse export after a move, until a revert is prepared. It applies to all tenants on a [server that no controller has confirmed](../docs/recovery.md#a-restored-cell), and outside routers on every standby. |

An exception handler must not hide a refusal. If a calling PL/pgSQL routine has a handler for `OTHERS` or `40001`, the refusal has SQLSTATE `P0004`, which those
do not catch, and the error field SCHEMA `cellshift`. A router treats and reports it as `40001`, and the `direct` package retries it. If a caller may catch that too, as one
with `try` in another language does, the fence ends the session.

### What happens to a write

An AFTER ROW trigger resolves the tenant of the old and the new row.

1. The tenant is looked up in the *filter*, a Bloom filter of the tenants that are not `active`.
   If it is absent, the write is accepted without a query for its state.
2. For an `exporting` tenant, the trigger takes the tenant's advisory lock in shared mode, checks
   the state and logs the row's key. A *freeze* takes that lock exclusively: transactions
   that have written can finish, and new writers wait. The controllers terminate a session of another role that takes it so. Under READ COMMITTED the check needs no query:
   it reads a sequence that every change of an `exporting` tenant's state advances.
3. Any other state refuses the write.

Two cases need no lookup of a parent:

- **No row is fenced.** No tenant is `exporting`, `importing` or `sealed`, and no `foreign` tenant has a root row. The trigger then accepts a write at once, if
  validated, non-deferrable foreign keys lead from every alternative of the table's rule to the root table, and the cell has the event triggers.
  This trusts those foreign keys, so it does not fence rows that were loaded without their checks. It resumes within seconds of a purge or an abort.
- **A bulk INSERT, UPDATE or COPY** of more than 2,000 rows looks each parent of an `active` tenant or of one moving tenant up once, for about 10,000 parents at a time. It needs `track_counts`.

| Case | Result |
|---|---|
| `session_replication_role = replica` | Fenced. The mover is exempt through membership in the installing role together with a session setting. Foreign keys are not checked in this role, so after its first write to a linked table [no link of the cell counts as enforced](#replica-role). |
| TRUNCATE | Refused if the table has rows of a `sealed` or `importing` tenant. It waits for a freeze, and a move in progress verifies the table again. |
| A row whose parent is absent, also if a later `any_of` alternative applies | Locked and logged for every `exporting` tenant. If foreign keys enforce the links to all of its ancestors, a cascade only logs it: the deleted ancestor locks its own tenant. On a cell that a tenant has left, a new such row without a tenant is refused at commit, with an empty `tenant`, unless its transaction has deleted that parent, or the parent belonged to the session's tenant and was deleted within a day. A snapshot from before a seal can change an existing one only if it has deleted the parent itself. |
| A row with children gets another parent, tenant or key, or leaves its children behind | Its key is [logged for every moving tenant](#links-that-change), without their locks. |
| A REPEATABLE READ or SERIALIZABLE snapshot that precedes such a change of an ancestor | Locked and logged for every `exporting` tenant, and refused if one of them has been sealed. Keys are compared by 10 bits of a hash. If a move has begun or restarted since the snapshot, any update of an ancestor counts. |
| A new key that a row of an old copy names before its deciding `any_of` alternative | Refused. The search scans the child table unless its column has an index. |
| An imported row whose parent has not arrived yet | Refused |
| A neighbour's foreign key action reaches a fenced row | Accepted unless it changes the row's tenant, and an import in progress verifies its rows again. A statement or application trigger that changes the row directly is refused. |
| A row of a `shared` table, or a new reference to one | As for the tenant to which the row is [assigned](../docs/shared-rows.md). Accepted if there is none. |
| A new reference to another tenant's row | Locked and [recorded](../docs/references.md#when-it-is-checked) if that tenant is `exporting`, and refused if the cell has only its copy |
| A row without an owner, or of a `reference` table | The same, for the tenant of the session. Other sessions' writes to a `reference` table, and such rows of a session without a tenant, are recorded without a lock. |
| An ID from before the remap of the session's tenant | [Refused](../docs/collisions.md#old-ids), with SQLSTATE `55000` |
| An UPDATE under `cellshift migrate` that gives a row to a fenced copy, or takes one from it. In a partitioned table, also a change of partition, or a DELETE beside an INSERT. | Refused, with SQLSTATE `55000` |
| A `global` table | [Logged on its home, and refused on every other cell](../docs/global-tables.md). |
| An `immutable` table | Only INSERT is accepted. With `copy: all` it takes every exporting tenant's write lock. |
| Savepoints, prepared transactions | The lock and the log message last exactly as long as the write. A prepared transaction delays the cutover. |

#### Keys of an import

A mover takes every row that names one of the tenant's parent keys for its own, also while that parent is deleted or not yet
copied. So while a cell imports a tenant, the fence keeps other rows away from those keys. Each refusal has SQLSTATE `40001`.

| Another tenant's transaction | Result |
|---|---|
| Gives a parent row such a key | Refused. If it came first, the mover waits for it, and the move fails with a collision. |
| Names such a key | Refused, at the latest at its commit. If it committed first, the move fails with a dangling reference. |
| Commits a row whose parent is absent | Waits for the movers' current searches for such rows, for at most 5 s. Under REPEATABLE READ or SERIALIZABLE it is refused if a mover has added keys since its snapshot. |
| Deletes a parent that has children without a foreign key | Accepted. The mover can use the key once the open writers of child tables have ended. |

Keys are compared by 48 bits of their type's hash and 63 bits of a SHA-256 digest, so only an equal key is refused or waits.
A missing parent that one of the tenant's own rows names before its deciding `any_of` alternative is reserved in the same way.

A deleted parent's key stays claimed only until the mover has found no imported row that still names it. The mover searches
after each of its restarts, so a restart releases the claims of such keys, and a neighbour can then take them.

The source applies these checks from the phase `ready` on, so that reverse replication need not wait for its later transactions.
An import starts when the target's [earlier transactions](#neighbours-transactions) that write such tables have ended. A transaction that writes
a row with an absent parent and then runs `SET CONSTRAINTS ALL IMMEDIATE` delays the import until it ends. A bulk insert of parent keys outside a zone that precedes a cutover
can delay reverse replication until its transaction ends.

##### Key zones

An insert needs no reservation if its key is in a *zone*: the unused part of the cell's [share](../docs/sequences.md) of the column's sequence. The transaction
takes one lock for all such keys. A table has a zone if its children name one column, which is an integer with a unique index and an ascending sequence.

| Event | Effect |
|---|---|
| The cell has or expects an import | A controller opens the zones within about 5 s, except one that has a claimed key. |
| A mover claims a key in a zone, as reverse replication does once | All zones close at once, and reopen above the sequences' positions. |
| The claimed key's row is absent from the cell | The mover also waits for the transactions that have inserted into any zone. |

#### Log messages

A message is transactional, has the prefix `cellshift`, and is text with NUL between the
fields: kind, tenant, OID of the table (of the root, for a partition), values. In a database that is not UTF8, each field after
the kind is the byte 0xff and then the database's own bytes.

| Kind | Event | Values |
|---|---|---|
| `r` | A row changed. | Its key columns, independent of the writer's settings |
| `t` | An [edge](#links-that-change) ended: a parent row got another parent, tenant or key, or was deleted and can have left children behind. | Column name, value |
| `c` | A parent was inserted. Children that no foreign key ties to it can exist already. | Column name, value |
| `d` | The same, for all children: the cell has had a write in replica role, or a shared row was assigned. | Column name, value |

Any role can emit such a message. It only makes a mover copy the tenant's named rows again, and one that is malformed is ignored.
A mover recognizes its own markers by a random value that appears only in the WAL.

### Migrations

Only the policy of [`hide_unowned`](../docs/coexistence.md) depends on an application's column. Update the
tenancy file when a migration changes a name in it. Until then the rules follow a renamed table, column or enum label, and omit the alternatives and references that read a dropped one. A drop blocks new moves, but no abort, purge or sign-up.
A cell with a copy installs no rules that take rows from that copy or give it unmoved ones; `cell list` shows the cause.

| Change | What the event triggers do |
|---|---|
| New partition | Fenced and logged from its first row. `cellshift.attached_partition` records whether it was empty. Its earlier rows count as a migration's write to each copy on the cell. |
| New table with a default column, or one that replaces a fenced table by name | Fenced and logged from its first row |
| New table with a rule in the file | Fenced from its first row. On a cell with a copy or a departed tenant, so is an unlisted one, by its foreign keys. |
| Renamed or retyped column, renamed table | The trigger is regenerated in the migration's transaction. |
| Renamed enum or label | Each write resolves the names again, slowly, until the next reconciliation. |
| A column takes the name of a rule's column, or one of several is dropped, or a `shared` table's key changes | While a tenant moves or has a copy, refused with SQLSTATE `40002` if rows lose their tenant. Fill the new column, swap the names, and drop the old one last. |
| Dropped only owner column, or parent table | The rows belong to no tenant. |
| DDL on a fenced or new table during a freeze | Waits for the freeze to end |

A mover does not cut over while a table lacks its fence or the catalog has changed since the
verification, or while either cell lacks the event triggers. On such a cell, writes follow a renamed column slowly until the next reconciliation. If a migration makes
a rule impossible to evaluate, such as a parent column that becomes `json`, writes to that table
fail with SQLSTATE `55000` on a cell that a move has affected.

A table's owner can disable its triggers. On a cell with an import or a departed tenant, the event trigger enables them again
in the same statement. Otherwise the controllers do, and a move verifies
the table again. The fence protects against stale routes, not against the tables' owner.

### Installed objects

- The schema `cellshift`, in format version 6, and the empty publication `cellshift`. The functions for global tables, shared rows, remap and tenants' sequences are added when the tenancy file first needs them.
- On each owned table: `cellshift_fence_OID`, its counterpart for replica role `cellshift_replica_OID`,
  `cellshift_truncate`, and `cellshift_cascade_OID` if a foreign key action can cross tenants.
  An `immutable` table has the first three. A `reference` table, and a `local` one that can reference an owned row, have the first two.
- On each `global` table, triggers named `cellshift_global_*`. On a replica, `Cellshift_global_reference_OID` on each table with a foreign key to one.
  On every cell, `Cellshift_global_exemption_OID` if that key has an action.
  With global tables, `!cellshift_global_*`, `~cellshift_global_*` and `RI_?ellshift_global_*` enclose the application's triggers, and [check what they use](../docs/global-tables.md#triggers).
- The event triggers `cellshift_ddl_command_end`, `cellshift_view_refresh`, `cellshift_sql_drop` and `cellshift_table_rewrite`. They also limit a [new sequence](../docs/sequences.md#migrations-and-dumps).
- The event triggers `cellshift_statement_check` and, from PostgreSQL 17, `cellshift_login`. With `cellshift_ddl_command_end`, they refuse [untrusted code](../docs/privileges.md#trusted-owners) and [undeclared roles](../docs/roles.md#new-roles).
- The policies of tables with [`hide_unowned`](../docs/coexistence.md#cell-wide-jobs).
- With a superuser's DSN, [the cell's role](../docs/privileges.md#the-cells-role), as which the fence's functions run, and the schema `cellshift_admin`.

The application's own event triggers do not fire for the fence's DDL, unless they are `ENABLE ALWAYS`.

Installation locks one table at a time, waits at most 50 ms for the lock, and retries for a
minute. If an autovacuum worker has locked the table, installation first waits `deadlock_timeout` for it, with a lock that delays no read or write,
and PostgreSQL then cancels the worker. A vacuum against wraparound is not cancelled.

### Cost

```sh
go run ./bench/fence                              # CPU time per transaction, against an unfenced server behind PgBouncer
go run ./bench/fence -scenario instructions       # needs valgrind
go run ./bench/fence -scenario bulk -interleave
go run ./bench/fence -scenario session
go run ./bench/fence -scenario steps
```

The figures in this section are from earlier versions, with PostgreSQL 18 on a shared 32-core virtual machine, and the data on tmpfs. [performance.md](../docs/performance.md) has the CPU time through the router.

A write costs more under REPEATABLE READ, and for the moving tenant on a connection that does not name it.
A table without foreign keys to the root table looks its parents up without a move too.

#### Bulk statements

100,000 rows over 2,000 parents, as a multiple of the unfenced duration. Ranges cover the medians of three runs for one to four parents, on 4 cores of an idle 32-core machine. The sequence supplies the keys.

| Writer | COPY | UPDATE | Aim |
|---|---|---|---|
| No move on the cell, on an 8-core machine | 1.1 to 1.2 | 1.2 | |
| A neighbour of a moving tenant | 2.0 to 2.7 | 1.8 to 2.1 | 2 |
| A neighbour of an import or of an old copy | 2.0 to 2.5 | 1.9 to 2.2 | 2 |
| The moving tenant | 3.5 to 4.1 | 2.9 to 3.5 | 3 |

During an import each new parent key outside a [zone](#key-zones) is reserved, such as a UUID or an explicit ID. That takes about 0.1 ms for each key after a transaction's first 32, and for every key under
REPEATABLE READ or SERIALIZABLE. **Such a COPY took 16 times as long**, in one run on a loaded machine.

#### Per session

A table has more plans without the event triggers, with `any_of`, or with a reference that has a condition or several columns. A bulk statement, and a write that changes an owner
or key column or whose parent is absent, as in a cascade, compile longer functions for their table.

[What the fence costs a session](fence-session-memory.md) has the memory and the cached plans.

A session reads the filter again after each change of the filter or of its own `search_path`. The filter has at most 128 KiB. With 91,000 tenants
on other cells, by calculation one `active` tenant in 40 is a false positive and needs a query.

#### Administration

| Call, with 400 tables, on a loaded machine | Median |
|---|---|
| First installation | 5.2 s |
| Reconciliation with no change | 270 ms |
| Freeze, seal, record the drain, activate (idle cell) | 1.1, 1.1, 1.0, 1.3 ms |
| Added to an ALTER TABLE of a table with three descendants | 22 ms |

## Replication

These passages supplement [replication.md](../docs/internals/replication.md).

### Capture

For an exporting tenant, the fence trigger writes the key of each changed row to the WAL as a transactional
[logical message](#log-messages). The publication is empty. Therefore no table needs a replica identity, no neighbour's row
leaves the source (the message `t` can have the key of a neighbour's parent row), and a change costs only its key. The key of a table without a unique one can contain a text, so batches are bounded by bytes too. All moves from one cell share one `pgoutput` slot.

The server sends a large transaction in parts of at most 8 MB while it is open, so the other moves do not wait for its decoding after the commit. The mover holds those keys until then:
16 MiB of them in memory, and the rest compressed in an unnamed file in `$TMPDIR`. After the commit, the keys in a file go to the [spool](#retained-log), and only their tenant's rounds wait for that.

### Rounds

From before the first chunk until the flip, the mover repeats:

1. Open a snapshot S on the source, commit a marker, and read the log up to the marker.
2. Take the logged transactions that S contains. A commit can be in the log before it is visible; it waits for the next round.
3. Coalesce their keys. For each table, [update the changed columns](#updates-in-place) where that is cheaper. Delete the tenant's rows with the other keys on the target, and `COPY` them from the source under S.
4. Read the rows back and compare them with what was sent. Commit asynchronously; one commit in the [ledger](#round-ledger) then makes the round durable.

After a round, every copied chunk equals the source as of S. A hot row costs one write per round. A round uses a few concurrent
transactions, whose round trips do not depend on the number of tables. One table's keys are divided among up to eight of them, in parts of at least 25 ms by its measured cost.

Replacing rows is idempotent. After an error or a crash, a job starts again from what the cells have recorded, and reads the log again.
`move status` shows the error until the new try has outlasted the failed one.

A round costs both cells a statement for each changed table, so rounds are frequent only [just before a cutover](#before-an-attempt). Before that, and during reverse
replication, a busy tenant's lag is up to 2 s. A request for a cutover or a revert starts a round at once.

| Case | Handling |
|---|---|
| A unique value is held by a stale row of the tenant | The stale row is evicted and its key is copied again, or left to its chunk's first comparison. |
| A unique value is held by the copy of another tenant of the source | The round is retried until that tenant's move has applied the change. It releases a [claimed parent key](#keys-of-an-import) only once its copy is complete. A blocked move first evicts the differing rows of its own unverified chunks, which an asynchronous failover can have left. |
| A unique value is held by any other row | The move fails and names the constraint. |
| A parent row changes tenant, parent or key | Its descendants are listed on both cells, and copied or deleted: see [links that change](#links-that-change). |
| A child is on the target without its parent | The parent's key is recorded with it, so the child stays attributable and is never left behind. |
| Another row on the target names a missing parent whose key the tenant brings | The move fails and names the row. Each new parent key is looked up in the child tables that have no foreign key. |
| Another tenant takes or names such a key later | The import has [claimed the key](#keys-of-an-import), so the fence refuses the write. |
| A table has no unique key | It is a multiset, whose rows are replaced [in groups](../docs/values.md#types). |
| A row references a `shared` row for the first time | That row is [assigned to the tenant](details-of-tenancy.md#how-it-works), and copied by the next round. |
| A referenced immutable row is missing | It is copied, and kept current until the flip. |
| A reference would break | The cutover [waits](../docs/references.md#when-it-is-checked). |

#### Updates in place

The log has no values, so the mover finds the changed columns by reading the row on the target and then on the source. It compares the bytes that `COPY` would send, and a SHA-256 digest
of a value above 2 kB. The `UPDATE` names only the columns that differ, so it is HOT if the page has room, and it writes no unchanged TOAST value. The whole row is then read back
and compared with the source's before the commit. After any error or difference the transaction rolls back, the table's rows are deleted and copied instead, and the mover logs that once.

| A row is deleted and copied if | Reason |
|---|---|
| One cell lacks it, or its table has no unique key or is `shared` | There is no single row to update, or the insertion assigns it to the tenant. |
| It differs in its key, in an identity column, or in a column that an ownership rule, a unique index or an exclusion constraint reads | The replacement resolves conflicts and records ended edges. |
| It differs in a column that other rows reference, or that names a `shared` or `immutable` row | The replacement checks those references in the same transaction. |
| A value above 2 kB has changed, and an update would save neither another such value nor an entry in an expensive index | The update would read the source once more for that value. |
| A value exceeds 64 MiB, or the transaction's changed values exceed 8 MiB | `COPY` streams them. |
| Replacing all of the round's rows of its table would write less than 8 kB, or 64 kB in a cutover's pause | The update takes four more round trips, or five with a changed large value. The estimate is from the sizes of the rows copied so far and the number of indexes. An index is *expensive* if it has an expression or is neither a B-tree nor a hash, and its table is always updated. |

Both cells still read and hash a row's unchanged large values, which costs the source about 2 ms for each megabyte and the target twice that. [figures.md](figures.md#updates-in-place) has the figures.

### Links that change

The fence attributes a write by the parents that its transaction sees. An *edge* is a key that children name, together with the parent or tenant of its row.
A writer can be wrong only if an edge that it has read has since *ended*: by a new parent or tenant, an update of the key, or a deletion. One rule covers all of these,
and [`spec/links.pml`](../spec/links.pml) has a counterexample for the removal of each part.

1. Every end of an edge whose children can survive it is [logged](#log-messages) for every moving tenant, whoever writes it. So is a new key of the tenant that existing children can name.
2. The edge's key then waits for the transactions that have written a descendant table, whoever owns the key meanwhile. A snapshot that has not
   written yet is not awaited but *outdated*: its later writes below that key are locked and logged for every exporting tenant.
3. If the key is the tenant's on either cell, its subtree is listed at once, and again by a round that starts after the wait. The key is *pending* until that round is applied. It stays in the log
   or the spool meanwhile, and so survives a restart.
4. The flip requires that [no pending key is the tenant's](#pending-keys).
5. A write below an absent parent locks and logs for every exporting tenant, also if a later `any_of` alternative gives it a tenant. A new ledger counts as the end of every edge.
6. A listing finds the target's rows through their ancestors there. So a transfer that deletes or evicts a parent, gives it another edge, or leaves a child without it records that key
   in its own transaction, and the next round copies the rows below it again. During the copy these records wait for its end.
   If a cascade from a row that is not the tenant's deletes such a parent, the fence records its key.

Rows can fall back from any tenant's parent to a later `any_of` alternative. So the subtree of such a parent is always listed, and its key counts as the tenant's if a row of that subtree is.
That listing lacks uncommitted rows, so the write of a row that can fall back to an exporting tenant is locked and logged like one below an absent parent.
That does not apply if `NOT NULL` columns and foreign keys prove that its parent always has a tenant.

Each round looks up all pending keys, with one query per parent table and cell. A round reads 100,000 keys of the spool, so more pending keys than that delay verification and the cutover until their waits end.
A round that can release none of its page is followed by a delay of three times its duration, between 0.25 and 2 s.

#### Replica role

A session with `session_replication_role = replica` can leave a child without its parent despite a foreign key, and a new parent with that key adopts it.
So the first such write to a linked table sets the sequence `cellshift.replica_write`, and moves in progress verify their child tables again. From then on the
cell logs inserted and deleted parents as if no link had a foreign key, and each costs a round a search for its children. `move restore` writes in replica role too.

A job also sets the sequence if it finds such a child on either cell. A link whose foreign key is not known to hold is [searched for orphans](../docs/references.md#rows-without-a-tenant) like a link without one.
A search that finds no violation is recorded in `cellshift.checked_foreign_key`, so later jobs read no row of that table or partition. These events outdate a record:

| Event | Records |
|---|---|
| A write in replica role to any linked table, which changes `cellshift.replica_write_count` | All of the cell. No search is recorded while such a transaction is open, so each move from a cell that a subscription keeps writing reads every link's index. |
| The foreign key's triggers, or the fence's triggers for replica role, are disabled, enabled or replaced | Those of that link |

| Statement, as the role of `cell add` | Use |
|---|---|
| `SELECT setval('cellshift.replica_write', 0)` | The writes in replica role have ended, and have left no row that violates a foreign key. |
| `SELECT cellshift.record_replica_write()` | Rows violate a validated foreign key for a reason that neither the fence nor that search has seen. |

### Copy

Tables are divided into key ranges of about 16 MiB of the tenant's rows (`cellshift mover --chunk-size`). Each chunk is a `COPY` under its own short snapshot,
committed together with its progress record. Small tables share a transaction. [Values](../docs/values.md) describes encodings, types and refused rows.

| Table | Chunks |
|---|---|
| Has a unique key | Ranges of that key, from a sample that weighs each row. A key with text is one chunk if the cells' collations differ. |
| Is [scanned](#scans) | The same, but they only record its state and narrow its differences. Those of a random key have up to eight times the size. |
| Has no unique key | Ranges of one [key-like column](../docs/values.md#types), preferably one with an index. Without an index there are at most 32, since each reads all of the tenant's rows. |
| Has more than 64 partitions and indexes | The same within each range of the partition column whose partitions need about 64 [locks](../docs/resources.md#locks) |

A chunk that has sent four times its size is weighed again, and is split and repeated if it holds about six times its size or more.
The mover streams a row in pieces, so its memory does not depend on the size of a value, except in a database that is not UTF8.

A chunk is paced inside its transaction. If paced chunks lose a connection twice in a row, as through a proxy with an idle timeout, each later one
finishes at full speed after a quarter of that time, and its stream waits after the commit.

A round drops the keys of chunks that have not started, defers those of chunks in flight, and applies the rest. So the log does not
pile up behind the copy, and vacuum is not held back.

Parent tables and the largest table go first, then the small tables, so that [their vacuum](#preparing-the-targets-statistics-and-cache) overlaps the copy, and then
the rest by size. Each gets a few streams, so that few tables' indexes compete for the target's cache.

#### Scans

A range of a random key, or of a table below a `parent` rule, reads much of its table. Such a table is instead copied by ranges of heap pages, which reads each page once and keeps the rows' order.
That needs a unique key, at least two chunks, and at most 64 partitions and indexes. A sample of 256 pages decides; a tenant with fewer rows uses the indexes.

| The table | Is scanned if the tenant has rows on |
|---|---|
| Has a random key, or exceeds 128 MiB or half of `shared_buffers` | A quarter of its pages |
| Has a random key, and a BRIN or clustered index | One page in 64 |
| Needs [tiles](#tiles) | Any pages |

Each range has a short snapshot, so an update can move a row from one range to another. A round therefore looks up where each changed row is now. It drops the key if that range has not started and the
target lacks the row, defers it if an uncommitted range has sent the row, and otherwise applies it; the ranges in flight then omit it. After a restart, the ranges skip the rows that the target has.
A rewrite restarts the scan in the same way. `internal/data/heapscan/doc.go` has the protocol, and [`spec/scan.pml`](../spec/scan.pml) its model.

#### Tiles

In the source's order, an index with random keys that exceeds the target's memory costs each row a page read, a write and often a page image. Such a table is loaded in *tiles*.
Each random index is divided into slices that fit in the cache together, and a tile is the rows that lie in one slice of each. A tile keeps the source's order, so the
tenant's rows of one period, such as the newest, still share their pages. `move plan` shows each table's method and the size of its spill.

| Step | Detail |
|---|---|
| Decision | A sample of 4,000 rows shows which B-trees are random. A cache model compares the page reads and writes with and without tiles. The target's memory is the larger of `shared_buffers` and `effective_cache_size`, so set the latter correctly. |
| Extraction | A *segment* is as many source pages as fit in a *spill*: a file without a name in the [mover's directory](../docs/operations.md#movers), encrypted with AES-GCM under a key that is only in memory. The throttle charges it as a read. |
| Load | Batches of up to 4 MiB go to the streams tile by tile. Rounds continue, and a row whose key they have seen since the extraction began is omitted. One segment of a move is loaded at a time. |
| Verification | The hashes of a segment of more than 2 million rows are matched in a spill too. |
| Restart | The segment is extracted again, and the rows that the target has are skipped. From the second consecutive restart of a running mover on, each halves the segment. |
| No space | The mover logs the cause, loads what the spill holds, and continues with a new one. Without any space it copies directly. |

These tables are always copied directly: those with a BRIN or clustered index, without a unique key, with many partitions, that are their own ancestor, or in which the tenant has fewer than
10,000 rows or less than one row in eight pages. Tiles do not help partial indexes, other types than B-trees, expressions other than `lower` and `upper`, or more than three random indexes.

#### Copy from a standby

If the source's DSN lists standbys, chunks are read from the first one that is current. Rounds, verification and preflight stay on the primary, as do unlogged
tables and chunks that conflict with rows on the target. `cellshift mover --copy-from-standbys=false` disables standby reads.

A read starts once the standby shows the marker of the last round that had changes, because that round may have dropped the chunk's keys.
The marker is a row that only this mover writes, so it also proves that the standby follows this primary.

| The standby | Effect |
|---|---|
| Does not show a marker within 1 s, before or during a read; does not answer; cancels the query; or is promoted | The chunk is read from the primary, and the standby is skipped for up to a minute. |
| Has a `recovery_min_apply_delay`, or has `hot_standby_feedback = off` while the primary has `synchronous_standby_names` | It is not used. |
| Shows a commit that the primary still hides, waiting for synchronous replication | Verification waits for that commit. |

Set `hot_standby_feedback = on`: without it a read can conflict with the replay, and delay it until the mover gives up.

A standby without `hot_standby_feedback` is not used if the primary has `synchronous_standby_names`. One with a `recovery_min_apply_delay` is never used.

#### Deferred indexes

On a target that owns no tenant and has no other import, an empty table of three or more chunks is loaded without the secondary indexes
that the move does not need. Unique, clustered and partitioned indexes stay in place. `cellshift mover --defer-indexes=false` disables this, and so does a `temp_file_limit` on the target.

Each deferred index is replaced by an empty placeholder with the same name and definition and a false predicate, so it survives crashes and
follows migrations. They are built in parallel after verification, before `ready`, while changes are spooled. An abort, a failure, `cell remove` and
a new tenant on the target build them too. A build that blocks an application's write is cancelled, and repeated concurrently.
An index whose table [a dump](../docs/coexistence.md#dumps) or another long transaction has locked gets its own name later, from the coordinator.

### Retained log

A change that is not applied within 3 s, or that exceeds the mover's buffer, is *spooled*: its key moves to a table on the source, and the
slot advances. A paused move or a stopped target therefore retains no WAL and delays no other move. The keys of a bulk write are
spooled in compressed bundles of 10,000, so the spool adds little to the log that the slot retains for that transaction.
The keys that a slow round is applying are spooled in bundles of their own, which that round deletes. A round has no timeout.

A slot can restart only at a record that the server writes every 15 s, so it trails by up to 30 s of log. On PostgreSQL 16 and
later the mover writes that record more often, if its role may execute `pg_log_standby_snapshot`.

With every mover dead, the controllers [drop the slot](../docs/recovery.md#what-needs-no-operator). The next mover creates a new one, verifies every
chunk again and repairs the keys that differ.

The slot trails by up to 30 s of WAL. On PostgreSQL 16 and later the mover shortens that, if its role may execute `pg_log_standby_snapshot`.

### Replication origins

Every row that a mover writes or deletes carries a replication origin named `cellshift_…`, if [its role](../docs/privileges.md) may use one, so that
[other consumers of the log](../docs/coexistence.md#change-data-capture) can skip it. Each write session needs one of the server's origin slots, and one on each standby,
so the smallest setting bounds the streams of all movers together. A standby that is not in the cell's DSN, or does not answer, is assumed to have the default of 10.

### Neighbours' transactions

A cell records the transactions that are open when a move begins there, and the move waits for those only once. `move status` names each, with the remedy.

| A neighbour's transaction | Delays |
|---|---|
| Has written, and is open when the move starts | The copy on the source; on the target, the copy or the slot for reverse replication |
| Writes a child table when those have ended, or when a new ledger starts | The copy, or its new verification |
| Has only read, and is open on the source when the move starts | Reverse replication, and so a revert |
| Has written on the source, and is open from before the phase `ready` until after the cutover | The same |
| Is open across the cutover or a restart of the mover, and is prepared, or has written a `shared` table that is copied, or a table with a link or reference that no foreign key enforces | The same, or the restarted job |
| Has written a row below an absent parent, in a table without a foreign key, or has run TRUNCATE | The cutover, as a [long writer](#long-writers) |
| Has written a descendant table when an [edge of one of the tenant's keys ends](#links-that-change) | The cutover |
| On the target, has written a table whose deferrable unique constraint has no column that leads to the tenant | The rounds that write that table |
| Any other write, cascade or read, and another tenant's copy | Nothing, but an open write on the source [holds the slot](../docs/internals/replication.md#retained-log) |

## Verification

These passages supplement [verification.md](../docs/internals/verification.md).

### Comparison

A round's source snapshot is paired with a target snapshot taken right after that round. Under such a pair, both servers compute each chunk's
row count and an order-independent 64-bit hash of its rows. A mismatch is narrowed to keys, reported, repaired and compared again; a chunk that
still differs after three repairs fails the move. Keys that change later are compared by the round that writes them, the last ones inside the pause.

A chunk is compared soon after its copy, while its pages are cached, provided that its parent tables are verified.
If a parent left the tenant while the chunk was in flight, the rows that lack a parent on the target are removed first.

A [scanned table](#scans) is *swept* after its copy instead. Both cells read their heaps in order, and send the hash of each of the tenant's rows. Equal hashes cancel in the mover, and
the rest are compared by key under a pair of snapshots. The chunks without a difference are then verified, and the others are compared as above. The sweep uses nothing that the copy has read, checks each source
range's references while it is cached, and resumes near its last position. It is skipped if the tenant has rows on under one page in 16 of a cell, unless its key ranges would read more.

Finally both cells count the tenant's rows that lie in no chunk, because their key has a NULL or the ranges have a gap. Any such row fails the move.
A table whose stored chunks are incomplete, or were ordered by another collation, is divided and verified again.

A chunk's verification is recorded with a signature, and is void when any of these changes:

- the round ledger, which also ends with a gap in the slot, or the timeline of the source or of an old copy (see [Failovers](#failovers));
- the storage, foreign keys, partitions or fence triggers of the table or of an ancestor, on either cell. A partition that was attached empty counts only once it is truncated, rewritten, detached or dropped, or has a foreign key of its own;
- the table's columns or their types, or those of an ancestor that are in its key or its rule, or are referenced;
- the table's references to immutable tables;
- the operator's request counter (`cellshift move verify`).

This is also how a move follows a migration. While the schemas differ, it spools and waits. When they are equal again, it verifies and repairs the tables that changed.

A *catalog check* detects DDL on both cells, every second and inside the pause. It compares a digest of the names, owners and files of tables,
and of the row versions of enum labels and fence functions. Columns, triggers, constraints, unique indexes and partitions cost far more to read, so a connection reads
them again only after the server has invalidated a prepared statement that names every table. The code is `internal/schema/catalog/digest.go`.

When the digest differs, the mover reads the catalog again and compares it with its job's, object by object. The job restarts only if something that it uses has changed.
The pause requires exactly the catalogs that the cutover's checks have read, so DDL in between repeats those checks. The exception is a partition that both cells have gained, if it was attached empty, has only what it inherits, and has a sibling's privileges.

| DDL | Cost to a running move |
|---|---|
| Grants, storage parameters, a temporary table, a new type or schema, a `local` table that references no moved one | None |
| A partition that is attached while it is empty, and has no unique index or foreign key of its own | None |
| A table without a rule that references no moved one | The cutover waits for a rule, and so does a job that restarts. |
| An owned table without references that only one cell has | The copy continues, and the cutover waits until it is dropped or both cells have it. |
| TRUNCATE, a rewrite, or the removal of a partition, if the table and its descendants have no row of the tenant and no orphan on either cell | A search for such a row with each catalog check. A search of more than 250 ms counts as a find. |
| A default, a check constraint, a unique index or a trigger of a moved table; a new moved table | The job restarts, and keeps its verification. |
| A new, renamed or dropped column | The job restarts, and verifies that table. |
| Any other | The job restarts, and verifies the table and its descendants. |

A restart discards no copied row: the chunks in flight finish at full speed, and the next run waits for their bytes.

A transaction that writes the copy also reads its tables' triggers and rules. If one fires in replica role, it rolls back, and the job waits.

| DDL during a move | Effect |
|---|---|
| A grant, a storage parameter, a new type, or an empty partition without constraints of its own | None |
| A default, check constraint, unique index or trigger | The job restarts, and keeps its verification. |
| A new, renamed or dropped column | That table is verified again. |
| Most other DDL on a moved table | The table and its descendants are verified again. |

### Round ledger

The log reader numbers each of a tenant's rounds by the LSN of its marker. For each it computes the LSN before which every key is applied, spooled or waiting for its chunk.

| Cell | Records | When |
|---|---|---|
| Target | The round, its LSN and its marker. It refuses a round if it lacks the last one that the reader has released. | In the commit that makes the round durable, on a connection older than the round's asynchronous commits |
| Target | The marker alone | In each transaction that writes a round's rows, in that of a chunk that evicts a row, and before a comparison. It never replaces a later one. |
| Target | That its own chunk records show every chunk as verified | Before each cutover attempt |
| Source | The last released round and its LSN | Before the slot passes the round's keys, or in the commit that deletes them from the spool |
| Source | The number of spooled keys, and the latest marker of each reader | With each write to the spool, and each marker |

A job compares the records whenever it starts or resumes, and again in the seal's transaction. The authority commits only after a seal.

| Finding | Typical cause | Effect |
|---|---|---|
| The target lacks a released round | A dropped round, an asynchronous failover of the target, or its restore from a backup | A new ledger |
| The source lacks the target's marker | A source restored from a disk copy | A new ledger |
| The spool's size differs from its count, or a chunk's record is missing | A deleted row in the `cellshift` schema | A new ledger |
| The slot has a gap, or the export has ended meanwhile | A failover of the source, the WAL budget, or a restored authority | A new ledger |
| The final round ends before the freeze's LSN, or has not applied the whole spool | A change that is still pending | The attempt is aborted, and the next round applies it |

Under a new ledger every chunk is verified again and the keys that differ are repaired; the mover logs `verification is void` with the cause.
The reverse job has a ledger of its own, whose first round is the seal. It inherits the verification, except after a remap, so a revert need not wait for the copy audit.

#### Failovers

A promoted target has a prefix of the WAL that holds the rows, the chunk records and the ledger, and a round's record follows its rows there.
So a target with the last released round lacks only changes that the log or the spool still has. Round numbers are never reused, so a server with a diverged history cannot pass for one with that round.

| Event | Chunks that are verified again |
|---|---|
| A switchover or a synchronous failover of the target | Only those of unlogged tables and their descendants |
| An asynchronous failover or a restore of the target, which has every round | The same, and those whose record was lost |
| One that has lost a round | All |
| A failover of the source, or of a cell that holds an old copy | All |

### Copy audit

At once after the flip, the reverse job compares every chunk of the old copy with the owner, under the snapshots of its rounds, and sweeps the scanned tables. It is throttled,
resumes after a restart, and repairs nothing. It cannot see a difference in a row that has changed since the flip.

A difference is *explained* if its table has had, since the flip, an event that changes rows without logging their keys: TRUNCATE, a rewrite by ALTER TABLE,
a change of its key, rule or partitions, a failover, a gap in the log, or a referential action on the old copy. Any other difference fails the audit.
`VACUUM FULL`, `CLUSTER` and other DDL explain nothing: the audit only ignores new columns, and those of user-defined types after such a type has changed.
In both cases the old rows are stored before anything can repair them. [Operations](../docs/recovery.md#the-copy-audit) has the states and the procedure.

A later repair stores each row that it deletes from an old copy as an explained difference, without a size limit. That applies during reverse replication,
and in a move onto a copy that a migration or a referential action has written. Such a migration also outdates the copy's audit.

If the ledger later shows that the owner has lost commits, as after a restore or an asynchronous failover, the rows that differ are stored before any round or purge, and the latest copy's audit runs again.
When reverse replication ends, the copy keeps its last marker in `cellshift.released_ledger`. The owner records in `cellshift.covered_ledger` that it has that marker, and that record moves with the tenant.

If a collision ends the rounds of an audit that follows a gap in the log, the audit looks up the copy's rows on the owner instead.

When replication to a copy ends and the copy stays, its rows that violate a foreign key are deleted, because a round
commits each table separately. The owner has either deleted those rows or still has them.

## Routing

These passages supplement [routing.md](../docs/internals/routing.md).

### The read guard

A guard precedes a statement in its own transaction, and fails if the cell does not own the tenant. A router's first one for a tenant reads the tenant's state, and all
connections of its pool share the result, its *admission*, until the server restarts. Later guards confirm that, and repeat the full check if it has ended.

| Guard | When |
|---|---|
| Full check | No admission yet; a connection's first guard; every read on a standby |
| Full check in `Bind` alone | The same cases, before a [query string](#query-strings) outside a transaction block. PostgreSQL 18 would not commit a single statement after an `Execute`. |
| Full check in a transaction of its own, with a session lock that keeps the old copy unchanged | A procedure; a query string with several transactions, or one that begins with `LOCK` or an isolation level |
| Cached test in `Bind` alone | A transaction's first statement, with any protocol. It assigns `cellshift.tenant` only if the connection's tenant has changed. |
| None | Later statements and `COMMIT` of a tenant that is not moving: see [below](#the-admission-lock) |
| Cached test in `Bind` and `Execute` | Other later statements and `COMMIT`; pinned sessions; keys that are not ASCII |
| Lookup of the tenant's row | From the preparation of a cutover until the move gets a new lease |

The cached test compares the admission with the cell's *generation*, a constant in the guard's plan. The start and the end of an export, the preparation of its cutover and a forced seal
each replace that constant in their own transaction. So the cell decides. Each tenant then has one more full check per pool.
The test in `Bind` alone fails instead: the router repeats the request, and the cell logs an error that begins with `Cellshift: a move has started`, a few times per pool.

On a cell with [global tables](../docs/global-tables.md#promises), `check_global_reads` also follows each statement. It has the same cached test, so it reads the tenant's row only when the generation has changed.

In an open transaction, the test relies on PostgreSQL behaviour that is not documented. The controllers try it at `cell add` and after a major upgrade.
If it fails, they log a warning, and routers make the full check before every statement of that cell.

#### The admission lock

In a transaction block of a tenant that is not moving, the first guard also takes a shared advisory lock on that tenant, of class 1129533525, and the router sends no further guard.
No seal commits while such a transaction exists. Usually none does, because all of them began before the move. `spec/admission_lock.pml` is the model.

| The transaction is still open at the cutover, and its router | Result |
|---|---|
| Knows of the move, or has lost the controllers for 2 s | The router guards every statement of that connection again, and records this in the cell. The transaction continues, and the cutover ignores its lock. |
| Is paused, or cannot reach the cell | The cutover's preparation waits 10 s, and terminates the transaction. A forced seal does so at once. Other tenants' transactions are not affected. |

Every statement keeps its guard if the router has lost the controllers, or if Cellshift's role cannot terminate the login's sessions. If a function of the cell can reset settings, only `COMMIT` omits it.

### The cell's code

A router must know which functions, views and triggers can change a session, and which types the cell has. The fence's event triggers advance three versions in the transaction of a migration,
which the view `cellshift.catalog_version` shows. Concurrent migrations do not wait for each other, since each adds to a sum over rows that no other has locked.

| Version | Advances with |
|---|---|
| Schema | Any DDL on the application's objects, except temporary tables, views and sequences. Cellshift's own DDL, such as the grant of a sequence's share, advances no version. |
| Code | The same, except indexes, privileges, and comments on other objects than functions |
| Lock | A function or an expression that can reach a session advisory lock, [unreadable code](#session-advisory-locks) or `PREPARE` |

The coordinator reads the code version every second. After a change it analyses the catalogs once, stores the result in `cellshift.code_summary`, and reports the change with each router's connection share.
A router then fetches that one row, and otherwise sends no query. The report also covers the defaults of roles and databases, which fire no event trigger.

| Situation | What the router does |
|---|---|
| Its own client has changed a function, view or policy, or the cell has no stored copy | Analyses the catalogs itself, at once |
| A result has an unknown type, and the stored copy is outdated | Reads the types itself |
| No coordinator answers | Reads the version and the stored copy once a second while it uses the cell. If the copy is outdated, it makes its own analysis after a random delay of up to 0.1 s for each router of the fleet. |
| The coordinator has not sampled the cell for 10 s | The same, every 10 s |

An outdated analysis releases no lock and shows no other client's `currval`, because the cell decides: a hand-over compares the lock version, and a transaction that inherits cached sequence values compares the code version.

### Long transactions

While a tenant moves, a router measures its transactions by *class*: role, `application_name`, and the first query without its literals.
A class is long if it has three samples, and at least half of its recent transactions ran a statement other than SELECT and took 100 ms or more. If a session's last transaction
had the same class, that decides instead: long from 400 ms, short below 100 ms. A session whose last two transactions were that long,
or whose only one was, is expected to run another, whatever its first query. When the mover [asks for a hold](#long-writers),
the first query of a long transaction waits until the cutover or the end of the hold, and for at most four fifths of the buffer timeout. It then runs normally.

A session's own recent transactions take precedence over those of its class.

### Reads repeated on the target

While the mover [warms the target's cache](#preparing-the-targets-statistics-and-cache), each router repeats the tenant's queries there, one at a time
for each role, on a separate connection or else on one of at least two idle ones, and drops those that it cannot keep up with. Together, the routers run about eight at once. Each runs with the client's role and session settings in a `READ ONLY` transaction, which is rolled back
after 100 rows or 500 ms. No client sees its result or error, but the target's statistics include it, and the target logs the text of one that fails, with its literals.

A query is skipped if it locks rows or writes, if its transaction has changed a setting or the role, or if its text or its plan, which includes views and policies, calls a
`VOLATILE` function, or a `STABLE` one of the application. A role that a function has assigned may not apply.

## Testing

These passages supplement [testing.md](../docs/internals/testing.md).

| Command | What it runs |
|---|---|
| `make test` | Every test but the bug scripts, with the short fault tests. It first finds or installs PostgreSQL. The packages outside `test/` run first, `TEST_JOBS` at a time and each with that many tests: 5 on 32 cores. The suites in `test/` follow together, and `test/manyrouters` runs last, alone. |
| `make test RACE=1 PACKAGES=./internal/cell/fence TEST_FLAGS='-run Freeze'` | A selection, with the race detector |
| `make test-bugs SCRIPTS=router/replay` | The [bug scripts](#bug-scripts); all of them without `SCRIPTS` |
| `make test-time-limits` | On an idle machine, asserts the 5 s wait, the 2 s recovery and a WAL budget of 8 MiB in short runs (flag `-time-limits`), and runs the random transfers for 30 s |
| `make test-faults CUTOVERS=500 SEED=1` | The long fault tests |
| `make lint` | gofmt, golangci-lint and go vet |
| `.ci/run` | Installs all dependencies. After lint, it runs together: `make test` on PostgreSQL 15 with the race detector, the same on 18 with the upgrade tests, the models, and `make test-bugs`. Their files are in `/dev/shm` if that has 48 GB free, so `fsync` takes no time. Then follow, each alone and on disk, `test/manyrouters`, `make test-time-limits` and `make demo`. |

A test is skipped if its tool is missing: Spin, Valgrind, Chromium, `pk12util`, a C compiler, Django (`python3-django` and `python3-psycopg2`), or a driver from `test/drivers/install.sh`.

### Independent suites

`make test` includes both. [The journal](independent-check.md) lists the promises that they check.

| Package | What it checks |
|---|---|
| `test/promises` | The guarantees under load and faults, with a client and a history check that share no code with `internal/local/workload` or `internal/local/history`. It takes `-seed` and `-cycles`. |
| `test/manyrouters` | A move behind 200 routers with `max_connections` 400: the history is right, and no client or login is refused. |
| `test/scan` | [Scans](#scans): the reads of each page, the rows' order, and a live tenant across kills and a rewrite |
| `test/roles` | [Guarded roles](../docs/roles.md): sessions without a tenant, and the refusals before a move. |
| `test/tenancy` | From a draft of the tenancy file to a move: standalone sequences, and the printed remedies, which it applies. |
| `test/global` | [Global tables](../docs/global-tables.md): recorded histories across moves, failovers and a new cell, and the wait in a cutover. A model of replacements, merges and deletions under moves, migrations and faults takes `-seed`. |
| `test/fieldfailures` | Failures that users of other replication and migration tools have reported, and schemas of real applications, end to end |

Limited to 2 cores, `make demo` takes under a minute and `make test` about 45 minutes.

### Budgets

`test/budgets` asserts what a routed request costs a cell, in counts that do not depend on the machine's load. It records a real router's messages, and sends them again to
the same server under callgrind. The schema has a cached sequence, and functions that create a temporary table and take an advisory lock.

| Count | Budget |
|---|---|
| Statements and instructions of a read and of a write transaction | A table in `budgets_test.go`, for each of three protocols, with and without a hand-over, and for a tenant without a move, in preflight and ready |
| Scans of the catalogs, and reads of the lock table | None for each request |
| Statements of an idle router | Two a second |

`go test -v ./test/budgets` prints the counts. A commit that raises a budget states why.

### Bug scripts

Each `test/bugs/<feature>/<name>.sh` reproduces one bug on its own cluster, with the functions of `lib.sh` and `support/`. It exits with 0 if Cellshift is correct, 1 after a failed assertion, and 2 after a failed setup.
With `CONTROL=1`, most scripts leave their trigger out and pass. To run one directly, put `cellshift` on `PATH` and set `CELLSHIFT_PG_BIN`.

An open bug has a line in the [known issues](../docs/known-issues.md), or in the README if it loses data or gives a wrong answer, and a marker `<name>.xfail` with the labels of the assertions that it fails, one per line.
So has a script that shows [what PostgreSQL cannot enforce](#what-postgresql-cannot-enforce).
A label is the text of a `failed: ` line up to the first `: ` or `, got `. A script that exits early after a failure also fails `the case ended before finish_case`.

| The script | Without a marker | With a marker |
|---|---|---|
| Passes | The test passes | The test fails: remove the marker |
| Fails only assertions that the marker lists | | The test passes |
| Fails another assertion or its setup, or takes over 7 minutes | The test fails | The test fails |

`make test-bugs` builds a binary with failpoints, and runs each script as a subtest with 40 reserved ports from `BASE_PORT` and its own `TMPDIR`. It then kills the script's remaining processes.
The scripts need Linux, the packages of `.ci/packages.txt`, `test/drivers/install.sh`, and PostgreSQL 15 and 17 besides 18. Some need root, for `unshare --mount`, and one takes over 5 GB of memory. None is skipped.

| In `TEST_FLAGS` | Effect |
|---|---|
| `-jobs N` | Runs at most N scripts at a time. The default is three for every two cores; each also waits for room as a test's cluster does. |
| `-write-markers` | Writes the labels of this run to the existing markers. For a new bug, create an empty marker first. |

### Writing a test

| Package | Provides |
|---|---|
| `internal/local/pgtest` | A database on a shared server, or private servers that can crash and fail over |
| `test/testcluster` | A whole cluster, the CLI, kills, pauses and failpoints. A data race or panic in any process fails the test. One cluster for every three cores starts at once, and a further one only while a fifth of the CPU time is idle. `RegisterCells` appends `default_declarations.yaml` to the tenancy file. |
| `test/faultproxy` | Partitions between named processes, one-way too, with late delivery; delays; a lockstep that counts round trips |
| `internal/local/workload`, `internal/local/history` | Recorded clients, and the checker of their history. The writes include transactions that read first, some with `FOR UPDATE`, and a hot row. `test/faults` adds four overlapping writers of 0.5 to 3 s, and one for each cell's neighbours. |

### The sabotage suite

`test/sabotage` makes the mover drop a round, a spooled key, a chunk, a chunk's last row, a page range's first row, a scan's changed keys, a log message or an update's changed column, apply a stale value, or
run on a restored disk. Each defect must be stopped before the flip, or else by the copy audit with no row destroyed. A second subtest
disables that check and requires the loss. Defects and checks are switched by the failpoints `sabotage/…`, with the action `enable`.

### Updates in place

`internal/data/transfer` applies random histories to two targets, one by [updates in place](#updates-in-place) and one by deletion and copy, and requires the source's bytes on both after each round.
The values differ where their type's `=` does not, the cells order their columns differently, and every second seed uses `EUC_JP`. `-seed` and `-seeds` select more histories.
Another test there requires that a round of HOT updates writes at most twice the source's WAL.

### Rows that change tenant

`test/links` runs random histories of rows that get another parent, tenant or key, while moves start, wait, lose their mover or slot, cut over and revert. Each tenant's batch draws from a
random subset of operations, and each new owner must have exactly the tenant's rows. `-seed` and `-seeds` select more histories.

`go test -tags=failpoints ./test/fieldfailures -run TestRandomTransfersAndFaultsLoseNoRow -transfers 2m` repeats a move while parents change tenant, their children change parent,
and the mover and its sessions are stopped or killed inside the pause. After each cutover the target must equal the sealed copy. It is skipped without the flag.

### The fault harness

`test/faults` needs Linux. It moves one tenant between two cells while its clients, through routers and directly,
and its neighbours' clients run. All of them insert and delete parent rows, with IDs from their cell's sequence shares.
They also write `shared` rows and their children: private ones, which travel, and ones that several neighbours reference.
Each step of `TestRandomFaultsKeepThePromises` draws an operation, one or two faults, and a failpoint or a delay at which they begin.
Every step ends with a cutover. Every second cluster has a single mover. Throughout, each mover and controller gets ten delays
a second at random failpoints: up to 100 ms, and one in a hundred up to 6 s.

| Operation | Variants |
|---|---|
| Move | Onto an empty target or the retained copy; with the cutover some seconds after the faults and after an idle period of the tenant |
| Revert, abort, purge | |
| Contention, then move | A neighbour references a private `shared` row before, during or after a move. Either that write is refused or the move fails. |
| Restore, then cut over or revert | The cell that holds the copy returns with a disk snapshot from before the move or from during it. Its neighbours pause in between. |

| Component | Faults |
|---|---|
| Mover | Kill, kill all, suspend, also while a round is delayed; suspend or isolate until after the move and the move back |
| Controller | Kill or suspend the leader, lose the quorum, kill all, full disk, return with an empty or an old disk |
| Router | Kill; suspend, or cut off from the authority, until after the move back |
| Source or target | Kill or suspend the primary, kill the synchronous standby, fail over (also from a host that never answers again), full disk, isolate |
| Network | One-way and two-way partitions between the roles, reset of all connections |
| Clock | The PostgreSQL servers jump an hour forward or back |

Every operation must finish. At the end the history must show no lost, duplicate or refused write, no stale read and
no second owner; after a purge, no row and no replication slot may remain. A neighbour's request may fail only with a connection
or resource error, and only during an *outage*: a fault of its own cell, of a router, or a reset of all connections. Every user of
`internal/local/history` has that check, and declares its outages with `Log.BeginOutage`; `bench/remote` has the flag `-outages`. The only operator actions are to terminate the
open transactions of a suspended router after 5 s, which a cutover would do after a minute, and to raise a move's [total pause](#the-total-pause) when its status asks for that.

| Flag | Default | Meaning |
|---|---|---|
| `-long` | off | Full sizes, and the time limits are checked |
| `-seed` | 1 | Determines the schedule, but not the timing |
| `-cutovers`, `-clusters` | 500, 8 | Steps in all, and the clusters that share them |
| `-faults`, `-operations` | all | Draws only the faults, or operations, whose names contain this text |
| `-trials` | 5 | Cutovers for each step and fault in `TestFaultAtEachCutoverStep` |

Full disks need root, and clock jumps need a C compiler; the report counts the faults that were unavailable.
The harness does not cut power or shift the clock of Cellshift's own processes.

### Results

These results are from earlier versions. Unless a section names other hardware: one machine with 32 cores, overloaded by other work (load average 70 to 215).
The fault harness runs with `fsync` off, as `go test -count=1 -timeout=0 -v ./test/faults -long` with the flags shown.

#### Random faults

`-run Random -cutovers=64 -clusters=2` with eight seeds, each on its own 8-core virtual machine, on PostgreSQL 18. All 512 steps finished, with
592 cutovers. The histories of 13,014,449 operations had no violation, and no neighbour got an error outside an injected outage.
One seed still failed, because the harness accepts no panic: etcd ended a controller with one when it wrote a snapshot to a disk that the harness had filled.
[The journal](fault-harness.md) lists the runs.

#### Power loss and partitions on separate machines

Ten virtual machines with 1 to 4 cores: three controllers, one or two movers, two routers, two cells without standbys (PostgreSQL 18, `fsync` on) and
`bench/remote`, which moves a tenant with long writers back and forth at 200 writes/s and 300 reads/s, and checks the history.
A power loss kills a machine's processes and drops its unsynced writes. Each role had some, on one machine and on all at once.

Failpoints aimed 77 power losses and 21 partitions at the steps of the cutover, the void and the rollback. In 84 moves and 853,185 operations
there was no violation, and no move failed. As a control, two power losses with `synchronous_commit = off` gave 11 lost writes.
[The journal](separate-machines.md#faults-at-each-step-of-the-pipelined-cutover) has the commands and the outages.

The remaining results on this page are from the [second version](../CHANGELOG.md).

#### A move of an hour

A local cluster on one 8-core virtual machine, PostgreSQL 18, `fsync` on. A move of 6.3 million rows took 63 minutes, 60 of them at
`--max-rate 600kB`, while `bench/remote` wrote 500 rows/s for the tenant and for each cell's neighbours. It met six migrations
(a column, an index and a table, with either cell first) and, twice each, a killed mover, a suspended mover, a killed leader and a crashed target.
The history of 9.3 million operations had no violation, and the tenant's clients got no error.

| Sampled every 3 s | First 10 minutes | Minutes 50 to 60 | Maximum of the run |
|---|---|---|---|
| Mover RSS, maximum | 65 MiB | 84 MiB | 84 MiB |
| Controller RSS, maximum | 62 MiB | 74 MiB | 76 MiB |
| Router RSS, maximum | 48 MiB | 54 MiB | 54 MiB |
| Retained WAL, median (19 GiB were written) | 22 MiB | 24 MiB | 130 MiB |
| Oldest snapshot on the source, median | 4 s | 5 s | 84 s |

[The journal](long-run.md) has the commands and the schedule.

#### A fault at each cutover step

`-run EachCutoverStep -trials=3 -parallel=2`, PostgreSQL 18. The clients offered 6,000 writes/s and 12,000 reads/s, which
saturated the machine: they achieved about 2,500 to 4,200 writes/s. The failed process stays down until the move has finished.
The table has the longest time from sending a write to its response, in ms, as minimum / median / maximum of 3 trials.

| Fault after | Mover killed | Mover suspended | Leader killed | Leader suspended |
|---|---|---|---|---|
| (before Prepare) | 190 / 196 / 289 | 104 / 117 / 261 | 123 / 179 / 224 | 199 / 238 / 292 |
| Prepare | 1095 / 1152 / 1178 | 1073 / 1076 / 1153 | 448 / 480 / 577 | 508 / 560 / 747 |
| Freeze | 1075 / 1129 / 1216 | 1055 / 1088 / 1120 | 482 / 574 / 635 | 368 / 513 / 521 |
| Drain | 1087 / 1102 / 1118 | 1079 / 1079 / 1080 | 507 / 508 / 628 | 618 / 701 / 710 |
| Seal | 1088 / 1108 / 1144 | 1073 / 1077 / 1126 | 508 / 598 / 719 | 500 / 592 / 644 |
| Commit | 1104 / 1124 / 1157 | 1071 / 1082 / 1089 | 189 / 190 / 777 | 176 / 252 / 432 |
| Activate | 175 / 225 / 255 | 118 / 131 / 139 | 143 / 151 / 173 | 202 / 223 / 234 |
| Complete | 150 / 155 / 260 | 82 / 95 / 135 | 115 / 141 / 218 | 153 / 221 / 229 |

The longest time without an acknowledged write was 1,049 ms. No client got an error, and the histories had no violation.

#### Stale routes

`-run StaleRoutes`, PostgreSQL 18, on 32 idle cores; 8 are too few. 200 router processes, of which 100 were cut off from the authority,
and direct connections, across 21 cutovers: 134,690 operations, no write on the fenced cell and no stale read. The routers' clients
got no error; the direct ones were refused 356 times.

#### The WAL budget

`-run WALBudget`, PostgreSQL 15, on 8 cores. The budget is 128 MiB, and the target is down for 4.7 minutes while the source writes
over ten times that. The slot retained at most 117 MiB with live movers, and 115 MiB with all movers dead.
The moves finished 31 s and 46 s after the outage, crash recovery included, by repairing their copies.

## Guarantees

These passages supplement [guarantees.md](../docs/guarantees.md).

### 2. At most one cell accepts the tenant's writes

Only a cell in state `active` or `exporting` accepts them, from any connection, with or without
a router. A sign-up has no state until the controllers register it. [`cellshift migrate`](../docs/coexistence.md#migrations) and a foreign key's action can change a fenced copy, which serves no client.
The target is activated only after the source's seal is durable. Every change of state
is a compare-and-swap, so a delayed command from a paused process fails.

### 3. A guarded read is never older than what its client has written or read

A router sends a [guard](#the-read-guard) before each statement, or one guard with a [lock that a seal waits for](#the-admission-lock).
A sealed cell refuses the guard, so a stale route costs a retry and never yields stale data.
[Standby reads](#reads-from-standbys) wait for a barrier on the owning primary.

### What PostgreSQL cannot enforce

`new-table-without-event-triggers-is-unfenced.sh` and `swapped-owner-column-without-event-triggers-is-unfenced.sh` in `test/bugs/migrations` show why a cell with an old copy needs its event triggers.
`remap/remapped-id-reaches-resident-row` shows the effect of an old ID after a remap.

Stock PostgreSQL gives Cellshift no way to fix or to refuse the cases below. Each has its reason, and a script in `test/bugs` that shows the effect.

**A function that is declared `IMMUTABLE` is immutable.** Otherwise an index that calls it can miss rows after a move (`indexes/hash-index-entry-depends-on-lookup-by-name`).
The entry of a row then depends on the session that wrote it, which nothing records, so `REINDEX` or a restored dump loses the same rows without Cellshift. Whether a function depends on its session
cannot be decided from its text, and `IMMUTABLE` already is the declaration that it does not. Preflight [refuses the violations that it can find](../docs/values.md#indexes).

**A cell that is restored with its memory stays closed until a controller has reached it.** Otherwise it accepts a departed tenant's writes (`recovery/cell-restored-with-memory-accepts-write`).
It has the same state and input as a server that was only paused, and its clock can be restored too. So it must decide alike, unless every write waits for a controller or another cell, which would stop all cells in an outage.

**After any other restore, no session calls `nextval` before it has named a tenant, until a controller has reached the cell.** Otherwise it can get a departed tenant's IDs again (`sequences/restored-cell-repeats-ids-without-controller`).
The fence refuses writes until then, but `nextval` runs no trigger, and PostgreSQL 15 and 16 run no code of Cellshift between a server's start and that call.

**A role is [declared](../docs/roles.md#new-roles) before it gains access through a role: by a membership, `SUPERUSER` or `REASSIGN OWNED`, or before PostgreSQL 17 by `LOGIN` or `CONNECT`.** Otherwise it can read an old copy (`access/role-membership-opens-old-copy`).
Those commands change shared catalogs, fire no event trigger, and can run in another database. The next `SELECT` of an open session then runs no code of Cellshift but a policy, and no policy binds a superuser or a role with `BYPASSRLS`.
A member of the tables' owner is bound only by a forced policy, under which the application's `COPY FROM` and `pg_dump` fail. A grant on a table is refused, and from PostgreSQL 17 so is that role's next login.

**A direct client [retries as the recipe says](../docs/direct-connections.md#other-languages), and not only after `40001`.** Two refusals have another code, and neither has applied anything.
A writer that `--cancel-writers-after` ends gets `57P01` (`direct-clients/cancelled-direct-writer-is-not-retryable`): only a termination ends another session's idle transaction, and the server chooses its code.
A `tenant` sequence on the old cell fails with `2200H` (`sequences/direct-nextval-after-flip-is-not-retryable`): `nextval` has no hook, and runs before any trigger knows the row's tenant. Routers and the `direct` package handle both.

**Two databases do not get one tenant key before `cell add` has returned for both, and a key that [every cell may accept](../docs/sign-ups.md) is not given twice.** That is a UUID, or any key under several `sign_up_cells`.
Otherwise two customers have that key (`TestDuplicateTenantKeys`). Before `cell add`, no code of Cellshift runs in a database. Later, a cell without a controller sees the same insert whether or not another cell gets that key, so it could only refuse all such keys, as it does with chosen ones.
`cell add` refuses a database with a duplicate key, and the controllers route a later duplicate to neither customer.

**A routed client does not rely on a seed of `random()` beyond its transaction if [computed SQL or a computed name](../docs/session-state.md#limits) has set it.** Otherwise its next values are random, and never another client's (`sessions/hand-over-loses-hidden-seed`).
No function reads the generator's state, and the generator reaches every state without a seed, so no query tells whether computed SQL has set one. A router could only pin or refuse every session that runs computed SQL.

**SQL that a function receives as data treats a custom setting that is `''` like one that does not exist.** Otherwise its result can depend on an earlier client of the pooled connection (`sessions/stored-expression-reads-setting-of-other-client`).
The server can neither list nor remove such a setting, and reports no read of one. A router could only give every session that runs computed SQL a server process of its own. It [does the equivalent](#custom-settings-that-are-null) for each read that a text shows.

**Only a mover writes with a mover's settings.** They need Cellshift's role or a superuser, and no server confines such a role. Its write to the verified copy is in no log (`purge/audit-misses-lost-write-in-changed-row`).

**A listener compares a notification's process ID with that of another session's login only if that is a [pinned login](#process-ids).** A pooled sender's differs (`sessions/pooled-sender-has-other-process-id-for-other-listener`).
A login's ID is sent before the session has a server process, and a notification carries only that process's ID, which serves other sessions too. The comparison happens outside every connection, so a router could only refuse all pooled senders. Whether a notification is the listener's own is always exact.

**A routed client does not compare a type's OID inside JSON, or from an application's view, with the [one in descriptions](#oids-of-user-defined-types).** They differ (`types/type-oid-differs-in-json`).
Two cells cannot give a type the same OID outside `pg_upgrade`, so routers translate it. Inside another value, an OID has the same bytes as any number.

A write in replica role, and a load with disabled triggers before a move, are detected. On a cell that a tenant has left, such a load must commit each row with or after its parent.
A cell on which an earlier release had waived the event triggers must get them before its next migration, if it has an old copy.

## Direct connections

These passages supplement [direct-connections.md](../docs/direct-connections.md).

### Go

- The function can run more than once, so it must have no effect outside the transaction. Use what
  it has read only after `RunTransaction` returns.
- Retries stop after `Config.RetryTimeout`, 5 s by default. If `direct.IsRefused(err)`, nothing was applied.
- A session that is terminated before its COMMIT, as by `--cancel-writers-after`, counts as refused.
- A write waits for a cutover for 100 ms with its connection. It is then retried for at least the rest of 5 s, and leaves the pool to other tenants in between.
- A connection that fails during COMMIT is reported and never retried, because the outcome is unknown.
- After a cell's restart, the client reads its routes again, because the cell may have been [restored](../docs/recovery.md#a-restored-cell).
- A tenant with a cached route is served while the controllers are down, unless its cell restarts or fails over. A client that has cached the route of a commit which is then
  [voided](#an-attempt-without-a-decision) is refused until they return.

## Session state

These passages supplement [session-state.md](../docs/session-state.md).

A [router](../docs/router.md) pools connections by transaction. A client keeps its connection to the cell, with all its state, until the tenant moves or another client needs the connection:
when the pool has [its size](#pool-size), or after 10 s without use. The **hand-over** then checks the connection and resets it, in the round trip of
the next client's request. If the check finds state that the router has not recorded, the connection goes back to its client. The
cell logs that as an error with the text `Cellshift: this session stays with its client`.

| State, made by a statement or by a function | Behaviour |
|---|---|
| Startup parameters, `SET`, `SET ROLE`, `set_config` | Follow the client to every connection and cell. A `SET` outside a transaction costs at most one short query. Any other session-level change, and `SET ROLE`, make the cell list its settings, which takes about 2 ms. `SET LOCAL` costs nothing. |
| `ALTER ROLE ... SET`, `ALTER DATABASE ... SET` | Apply within 3 s, also to clients that are already connected. |
| Prepared statements of the protocol | Follow the client. Each connection to a cell keeps 1,000, of up to 16 MiB together. If a migration has changed the result type, the client gets PostgreSQL's usual 0A000. |
| OIDs of enums and other user-defined types | Are [equal on every cell and router](#oids-of-user-defined-types). |
| `LISTEN`, temporary objects, session advisory locks, `WITH HOLD` cursors, SQL `PREPARE` | **Pin** the connection, which counts towards the tenant's share, until the state is released. |
| Session-level `set_config` with a computed name in a statement, or in a function if the statement or any function that it calls reads rows; or a setting whose name is not ASCII | Pins the connection until `RESET ALL` or `DISCARD ALL`. |
| `setseed`, also in a view, function, policy, default or rule; an assignment of `seed`, also a local one | Pin the connection until `DISCARD ALL`, since no other connection can continue the sequence of `random()`. If a trigger, default or rule reaches the call, every write on the cell pins its session; for a policy, domain or operator, every statement does. To order rows repeatably without that, sort by a hash of their key and the seed. |
| `dblink_connect`, the result of `pg_backend_pid()` | Last until a hand-over, which closes the connection. They are reliable inside a transaction. |
| The process ID of the login, and that in a notification | See [Process IDs](#process-ids). |
| `currval`, `lastval` | Give the client's own value, or fail with 55000 after a hand-over. They are reliable inside a transaction, except as [below](#cached-sequence-values). |

Every hand-over resets the settings and the role, gives `random()` a new seed, looks for temporary objects and listeners, and closes cursors. The checks for changed settings, for `PREPARE` and for cursors run only on a cell that has a function,
view or policy that can create such state, or that runs SQL which the router cannot read. The coordinator [analyses that code](#the-cells-code) after each migration, and routers have its result within about 3 s.
On such a cell, the loss of a connection within 5 s of its use ends the client's session with 08006.
If an `IMMUTABLE` function reads a setting, each hand-over also discards the cached plans, which can hold its value. If a function has a date constant, so does one that changes `TimeZone` or `DateStyle`.

A hand-over adds no round trip, reads no catalog, and costs the cell about as many instructions as two point reads.

If a hand-over finds state that the first client still needs, it returns the connection, and the cell logs the harmless error `Cellshift: this session stays with its client`.

### Session advisory locks

*Opaque* code is a function with `EXECUTE`, one in a procedural language other than PL/pgSQL, or one in C that is neither `IMMUTABLE` nor `PARALLEL SAFE`. Transaction-level locks need no read of the lock table.

Only the server's lock table shows a session advisory lock, and reading it briefly stops all writers, so a router reads it only in these cases:

| Case | Read |
|---|---|
| A transaction names `pg_advisory_lock` or a variant, can reach code that does, or has a `DO` block with `EXECUTE` | After that transaction, and when its pinned session can have released the lock. Transaction-level locks need no read. |
| A transaction can reach *unreadable* code | Before its connection leaves the client, unless another connection has read the lock table since. After each such transaction of a pinned session. |
| A pipeline has more than one statement that can commit by itself, such as `CALL` | With each later one, for the router's own lock |
| A migration has created or attached such code | At each hand-over, until the router has the new analysis |
| The cell lacks the current [event triggers](../docs/privileges.md#a-role-without-superuser) | At each hand-over |

Unreadable code is a function with `EXECUTE`, `query_to_xml` or the like, one in another language than SQL and PL/pgSQL, and a function in C that is neither `IMMUTABLE` nor `PARALLEL SAFE`.
If a trigger or default reaches it, every write does. Its client keeps the connection while the pool can open another, and loses its session with 08006 if that connection fails within 5 s.
Only a pool that is exhausted all the time still reads the lock table for most writes. To prevent that too, say anywhere in the function's comment, on every cell, that it takes no session lock, with the text `cellshift:no_session_locks`.

Functions of one name all need the comment. If it is false, a hand-over releases the lock without an error.

### Custom settings that are NULL

After any assignment, PostgreSQL keeps a custom setting as `''` until the server's process ends. Read one as `NULLIF(current_setting(name, true), '')`, which costs nothing.
For any other read, the router makes sure that a client which has not assigned the setting gets NULL, or PostgreSQL's error without `missing_ok`:

| The read's name | Cost |
|---|---|
| A constant or a parameter | Each hand-over takes a round trip until the setting exists on its connection, and replaces a connection on which only other clients have assigned it. |
| Computed, in the statement or in code that it reaches | From then on, a hand-over to that role and `application_name` replaces a connection on which another client can have assigned any setting that this one has not. |

A client can have got its connection before the router first saw the read. If another client can have assigned the setting there, the request is repeated on a new connection.
It fails with 40001 if its transaction has returned results, and with 55000 if the session is pinned. A setting that the client itself has assigned and reset can be `''` or NULL.

### Process IDs

A pooled session has no fixed server process, so its login has an ID of the router, above 2^30. A notification has the ID of the server process that has sent it.
A listener that skips its own notifications compares that with the ID of its login, or with `pg_backend_pid()`.

| Session | Its own notification has |
|---|---|
| Pooled | The ID of its login. A later call of `pg_backend_pid()`, `setseed` or `dblink_connect` fails with 0A000. |
| Pooled, after such a call | The router cannot know which ID the client compares. It completes the request, withholds the notification, and ends the session with FATAL 0A000. |
| With `options='-c cellshift.pinned_login=on'` | The server's ID, which is also that of its login. Other listeners and `pg_terminate_backend` can use it too. |

Another session's notification never has one of the listener's IDs. A pinned login holds a connection to its tenant's cell until it disconnects, and ends with FATAL 40001 when the tenant moves.
Use it also for a sender whose ID other sessions compare.

A listener recognizes its own notifications by the ID of its login. A pooled session that both receives its own notification and calls `pg_backend_pid()`, `setseed` or `dblink_connect` fails with `0A000`.

### Query strings

The server gets a query string as the client wrote it, so `current_query()`, `pg_stat_activity` and the log show no statement of the router. Only a catalog query's [type numbers](#oids-of-user-defined-types) are replaced.
One guard precedes the string. If the string queries in several transactions, or begins with `LOCK` or an isolation level, it is guarded like a procedure, which takes one more round trip. On a cell with global tables, each string takes another.

| At a cutover | Result |
|---|---|
| A write follows the seal | The request is replayed, or fails with 55000 if an earlier transaction of the string has committed. |
| Only reads follow it | They see the tenant's rows as of the seal. On a cell with global tables, the response waits until the new owner has those. |
| The string has committed a notification, or has read a sequence's position in a transaction that it has ended | It fails with 55000 after it has run. |

A string fails with 0A000, before any of it runs, if the router would have to act between two of its statements:

| A query follows | Example |
|---|---|
| A rollback to a savepoint of an earlier request, or a `ROLLBACK` that is not the first statement, once the transaction has accessed data | `ROLLBACK TO a; SELECT 1` |
| `RESET ALL`, a reset of a startup parameter, or another spelling of the tenant's key | `RESET search_path; SELECT 1` |
| `RESET ROLE`, or the `COMMIT` of an earlier request's queries, for a [guarded role](../docs/roles.md) without a tenant | `RESET ROLE; SELECT 1` |
| An assignment under a computed name | `SELECT set_config(lower($$A.b$$), '', true); SELECT 1` |
| `LOCK` or `SET TRANSACTION`, in a transaction whose earlier requests have only locked tables | `LOCK b; SELECT 1` |
| The end of a transaction on a standby | `COMMIT; SELECT 1` |

The commit of earlier queries counts like a query, since it runs deferred triggers. Send such statements in separate requests, or set `cellshift.edit_query_strings=on`, at startup or with `SET`.
The router then inserts its statements into each string, where `current_query()` shows them. It also does so in a string that can run no function.

The router checks the tenant's ownership once, before a string, and by default sends the string as the client wrote it.

### OIDs of user-defined types

Each cell has its own OIDs, so a router shows a number that derives from the schema and name under which the type was created, between 2^30 and 2^31. A driver can cache it for all its connections.

| Where | OID |
|---|---|
| Descriptions, parameter types, binary arrays and records | The router's, also in a `COPY TO` that is the only statement of its string |
| A query that names a system catalog or `regtype` and writes nothing, also through `PREPARE` or a cursor | The router's, in constants, parameters and results of type `oid`, `oid[]` or `oidvector`, or cast directly from one. The cell's is accepted too. |
| `pg_dump`, JSON, other `COPY` data, messages, writes, and the application's views and functions | The cell's |
| A temporary type, or an uncommitted one that a description shows before any catalog query | The cell's, on that connection |

A type keeps its number until it is dropped: after a rename, `SET SCHEMA` or a change of attributes, and also if it is the row type of a table or view. Each cell records the first name in the transaction that creates the type,
so cells that run the same migrations agree. A new type with the first name of one that still exists gets another number, as it would get another OID.
`cell add` gives the new cell's types the numbers that their names have on an existing cell. If two cells later reach one name through different renames, [preflight](../docs/preflight.md) refuses a move between them and prints the statement that corrects the target.
`ORDER BY` and `<` use the cell's OIDs. The row type of a recreated table or view keeps its number, so reconnect clients that cache its columns.
Tables keep the OIDs of their cell. If a session's descriptions have had that OID on another cell, its descriptions and catalog queries show a number instead.
A catalog query that names a table of another cell by such an OID or number ends the session with FATAL 40001. JDBC sends one if it first needs a server-side statement's metadata after a move.
In a catalog query, any integer that equals a type's number stands for that type, so do not filter such a query by the application's IDs.

A type's number appears in descriptions of results and parameters, in binary arrays and records, and in queries of the system catalogs. If two cells disagree about it, [preflight](../docs/preflight.md) prints the correction.

### Cached sequence values

PostgreSQL resets `currval` and `lastval` only together with the values that a connection has cached for a sequence with a `CACHE` above 1.
On a cell with such a sequence, a hand-over therefore omits the reset, so that the next client uses those values, unless one of these holds:

| Condition | Consequence |
|---|---|
| A function, view, rule, policy, default or constraint of the cell names `currval` or `lastval`; or a trigger, operator or one of those objects calls opaque code | Every hand-over discards the cached values. Use `CACHE 1`, or `RETURNING`. |
| A client with the same role and `application_name`, ignoring digits, has sent the router a statement that can call them. That includes a call of opaque code. | Hand-overs to that application discard them. |

A function is opaque if it uses `EXECUTE` or runs SQL that the router cannot read, has another procedural language than PL/pgSQL, or is written in C and neither `IMMUTABLE` nor `PARALLEL SAFE`.

An application's first such statement never runs on a connection that has not been reset. The router repeats its request after a reset, so a value from an earlier transaction gives 55000. If the transaction
has already returned results, or the session is pinned, the statement fails with 40001, and a retry succeeds.

A hand-over keeps the cached values unless the cell's code or the application can call `currval` or `lastval`, which includes opaque code.

### Limits

- On a cell with a cached sequence, a transaction that inherits the values first compares the cell's code version with that of the router's analysis, in a round trip of its own.
  `currval` and `lastval` can return another client's value if the first code that calls them is created during that transaction.
- A setting is reset **without an error** at a hand-over if it was made by a function in C, by the first such
  function of a cell before the router has its analysis, or under a custom name that is not in `--custom-settings` and that no code, earlier
  statement or argument of the call shows. So is a function's change of a setting that needs a superuser, except `session_replication_role`.
- A seed of `random()` that dynamic SQL or a local assignment under a computed name sets pins nothing, and lasts until the next hand-over. So does one of new code until the router has its analysis.
- `setseed` takes 53 bits, so two of about 100 million hand-overs start the same sequence of `random()`. Make tokens with `gen_random_uuid()`.
- An earlier client's custom setting can read as `''` in SQL that a function receives as data, and in new code until the router has its analysis.
- The memory of extensions and procedural languages, such as PL/Python's `GD`, stays on the connection. `pg_prepared_statements` lists other clients' statements.
- `RESET` inside a function gives the cell's default instead of the client's startup value until the calling statement ends. In a deferred trigger, or in SQL that a function gets
  as an argument, that default can stay.
- An unnamed statement above 4 KiB that has run is dropped after 10 s of idleness. Binding it again fails with 26000.
- A session advisory lock stays on the old cell at a cutover. Its holder learns that from FATAL 40001, at the latest with its next statement.
- A pinned session cannot query a tenant of another cell: that fails with 55000.
- A procedure that commits is guarded once, before it starts. The fence still checks each of its writes, and the old copy stays unchanged from that guard until the router has seen its end.
- `BEGIN` reaches the cell with the first statement, so `now()` is the time of that statement.
- A pipeline runs one `Sync` at a time. All statements before a `Sync` share one round trip to the cell.
- No replication connections, channel binding, or direct TLS (`sslnegotiation=direct`). Cancel requests to cells are
  not encrypted, and must reach the router that holds the client's connection.

### pgx's test suite

This result is from an earlier version. Of the tests of pgx 5.13.0 (packages `pgx`, `pgconn`, `pgxpool`, `stdlib`, `tracelog` and `pgtype`), 861 pass through the router and 9 fail, of 870 that pass on a direct connection:

| Tests | Difference |
|---|---|
| `TestFatalRxError`, `TestFatalTxError`, `TestPoolAcquireChecksIdleConns`, `TestCheckIdleConn` | The process ID of a pooled login is [the router's own](#process-ids). It works for cancel requests, but not for `pg_terminate_backend`. |
| Three tests `...HandlesTimeoutBetweenParseAndDescribe` | The router sends a request when it is complete, so `statement_timeout` does not run between its messages. |
| `TestConnMultiplePrepareAndDeallocate` | A closed statement stays in `pg_prepared_statements`, for other clients. |
| `TestConnect` | `current_database()` is the cell's, without the `@KEY` of the connection. |

## Router

These passages supplement [router.md](../docs/router.md).

| Flag | Default | Meaning |
|---|---|---|
| `--users-file` | | The [roles](../docs/deployment.md#the-routers-users) that can log in. SIGHUP reloads it, and the TLS certificate. |
| `--default-cell` | | The cell of connections that name no tenant, for login and sign-up. |
| `--custom-settings` | | Names of settings that a function builds from data, so that they [follow their client](../docs/session-state.md). |
| `--pool-size` | 64 | Most connections of one role to one server, within the router's [share](#connection-shares). Those of [pinned](../docs/session-state.md) sessions count only towards the share, if the router has one. The pool [finds its size](#pool-size) below this limit. |
| `--min-pool-size` | 16 divided by the routers | Connections that a pool opens before its clients share them. Raise it for a schema of few tables, whose backends are cheap. |
| `--tenant-pool-size` | 3/4 of the pool | The most that one tenant holds. With its pinned sessions, it holds at most the same fraction of the share. The limit falls as others use the pool: by default it is three times the unused capacity. Waiting tenants are served in rotation. |
| `--queue-timeout` | 30s | Longest wait for a connection of an exhausted pool. A write fails with 40001 once its waits add up to 5 s, during its tenant's cutover attempt, for 30 s after it, and while the router has no controllers. |
| `--drain-timeout` | 20s | How long clients keep their connections [after SIGTERM](../docs/deployment.md#restarting-a-router). |
| `--cell-timeout` | 15s | A request fails with 08006 or 08007 after this time, or up to a third more, if its server does not react to a new connection either. It does not limit a statement on a server that works. |
| `--max-clients` | 10000 | Client connections. 10,000 idle ones without TLS or prepared statements take about 170 MB. |
| `--max-message-bytes` | 256 MiB | Largest message of a client. |
| `--max-buffered-bytes` | 1 GiB | Memory for all requests above 64 KiB, each counted at four times its size, plus 512 bytes per statement of a query string. One tenant gets at most 3/4 of it. Others wait as for a connection: see `--queue-timeout`. Large rows and `COPY` data are streamed. The same amount again holds the prepared statements beyond 1 MiB per client; when that is full, their `Parse` fails with 53200. |
| `--tls-cert`, `--tls-key` | | With these, every client must use TLS. |
| `--cell-sslmode`, `--cell-sslrootcert` | Those of the cell | TLS to the cells, with libpq's meanings. A cell whose DSN has `sslmode=require`, `verify-ca` or `verify-full` gets that mode and the DSN's `sslrootcert`, so the router's host needs that file, or its own path in `--cell-sslrootcert`. Other cells get `prefer`. `--cell-sslmode` replaces both values for all cells. |

For a cell with several hosts, the router asks each but the primary for its role every 200 ms, or up to every second with [many routers](#work-of-many-routers), and uses the primary with the highest
timeline. A request whose client has disconnected is rolled back within 2 s, unless it is committing; that uses the cell's `client_connection_check_interval`, which Windows lacks. [Monitoring](../docs/monitoring.md) lists the metrics.

`test/drivers` runs pgx, `psql`, `pgbench` (simple, extended and prepared), node-postgres, psycopg, JDBC and
ActiveRecord through a move and a revert, with no retries. `test/drivers/install.sh` installs them.

### Pool size

A backend that has used 400 tables holds about 45 MB of caches, which a new one must fill again. So a pool keeps few backends, and hands the warmest from client to client.

| Event | Result |
|---|---|
| The pool has fewer than `--min-pool-size` | It opens one for a client that has none. |
| A request waits, and half of the backends are blocked | It opens up to as many again. A backend is blocked once its transaction has lasted 20 ms and waits for its client, or after up to 2 ms more per router; on a saturated cell, and in the second after a cutover, up to 1 s. |
| Requests wait for over a quarter of the time, and for at least 50 ms plus 2.5 ms per router | It grows by a quarter, unless an empty round trip shows that the cell lacks CPU time. All routers together then add two a second. |
| A backend was needed for less than 5% of the last 5 to 10 s | It closes the one that has run the fewest statements. Any other closes after a minute without use. |
| A client reads `currval`, or a hand-over would replace its backend or has returned it | The client keeps a backend outside this size, until it has been idle for 10 s. |

A pool grows when requests wait, unless the cell lacks CPU time. It shrinks when a connection is rarely needed.

### Connection shares

The coordinator divides each cell's [budget](../docs/resources.md#connections) among the routers. List every controller in a router's `CELLSHIFT_ENDPOINTS`, or a load balancer in front of all. A router's *share* bounds its connections to each server of that cell: those of all roles,
for the catalog, and for the preparation of a move's target. The router reports its demand twice per second, and at once when a request has waited 10 ms. The budget goes, in this order, to:

1. One connection for each router. Idle routers get theirs only while the routers number at most half of the budget. If busy routers outnumber it, they take turns.
2. The connections that pinned sessions and transactions of over 0.5 s hold, and one more for each role in use.
3. The highest concurrency of the last 15 to 30 s, in equal amounts. Waiting requests count as far as the pool would grow for them.
4. The smallest shares. A sixteenth stays unassigned after step 2, so that a new demand waits for no other router.

A share rises only when the others have confirmed enough lower ones. After a burst of half the budget, connections that a router needs go to others at one a second, because a new backend adds load to a saturated cell. Within its share, a router closes one role's idle connection for another role that has waited 30 ms, so
give a cell one connection per router and busy role. Below a share of 8, the router's own queries borrow a pooled connection.

| Event | Result |
|---|---|
| A router is paused, or cut off from the controllers | It keeps its shares, and they stay reserved while any cell has one of its connections. If sessions hold a whole share, other requests wait for up to `--queue-timeout`. |
| A router dies | Its shares are free once the cells have closed its connections, after 3 s. If a router has started on the same host and address, they are free at once, or after 0.75 s if the dead one had no connection. |
| The coordinator changes | No share changes for 1.5 s. The new one starts from the routers' reports, and for a silent router from a copy that is 1 s old, or 50 ms per cell. |
| A router has no share, and no answer for 2 s | It uses 1 connection, or 4 if it never had a share of that cell. |
| A router lacks the router token, or its `CELLSHIFT_ENDPOINTS` has not reached the coordinator in its first 10 s | Only `--pool-size` limits it, and its connections count as direct clients'. |

The last two can exceed the budget, and so can a cut-off router that had no connection left; the budget falls by their connections within 2 s. Two kinds of connection last for one
query and are outside the share: the login check before a cutover, which the routers spread over up to 1 s, and the questions after a [restore](#a-cell-that-is-restored-to-an-earlier-time).

### Work of many routers

The coordinator tells each router how many there are. Work that all of them do is paced, so that its sum has a limit, and a slow cell or controller does not get more of it.

| Work | Limit for all routers | One router's interval |
|---|---|---|
| A new login after a failed one, one at a time | 400/s | 50 ms to 1 s |
| The query of a standby's role | 200/s | 200 ms to 1 s |
| The preparation of a moving tenant's new statements on the target | 40 batches/s | 50 ms to 10 s |
| Reports of a higher demand for connections | 2,000/s | At least 5 ms |
| Repeated reports of an unmet demand | 400/s | 200 to 500 ms; 200 ms without any connection |

Besides these, each router renews its shares twice a second, reports latencies once a second or twice during a move, and gets four heartbeats a second.

### Naming the tenant

- A session-level `SET` or `set_config` needs the startup option `-c cellshift.session_tenant=on`, and otherwise fails with 55000. [A pooler](../docs/coexistence.md#pgbouncer) would pass that tenant to its next client.
- The last three also work after `BEGIN`, until the transaction's first query. As with any setting, a rollback
  undoes them, also to a savepoint, and `RESET`, `RESET ALL` and `DISCARD ALL` restore the startup value.
- A query string, a pipeline and a chain of transactions each have one tenant. A query that would run as another fails with 25001, or with 25P02 in a failed transaction.
- A function cannot name the tenant. A statement that calls one which assigns `cellshift.tenant`, or that changes it under a computed name, fails with 0A000.
- A session-level change to an unknown tenant, without that option, or after the first query, fails and leaves the connection without a tenant.
- Spell the key as PostgreSQL prints it. Another spelling, such as `007` or an upper-case UUID, is resolved by the
  controllers each time it is named, so it fails while they are down.
- SQL can read `current_setting('cellshift.tenant')`, for example in row security policies.
- The tenant selects the cell. It is not access control: a role can read whatever it is granted on that cell.

#### Without a tenant

| Connection | Cell | Can do |
|---|---|---|
| `dbname=app@cell:cell-1` | That one | Anything, for migrations, administration and global tables |
| No tenant, with `--default-cell` | That one | The same. Name the home of the global tables. |
| No tenant | Any | Change settings, begin transactions and query the system catalogs, which covers the set-up of drivers |

In the first two, a [guarded role](../docs/roles.md) gets 42501 from a tenant's table, unless it has connected with `-c role=none`. Any other session there **sees the old copies of tenants that have left** until those are purged. The fence
still refuses writes to them. So use only [global tables](../docs/global-tables.md) there, on their home: declare users and credentials `global`, and run
[login and sign-up](../docs/applications.md#login-and-sign-up) on that cell. Rows of any other table are gone after their tenant's purge. In the third, a query that names a table, view or function of the application fails with
55000 before it runs. All three can name a tenant later.

### Guarded reads

Each transaction carries a [guard](#the-read-guard), with which the cell confirms that it owns the tenant. When a move starts or ends,
the cell logs a few errors per router that begin with `Cellshift: a move has started`. The router repeats those requests.

#### A cell that is restored to an earlier time

A [restored cell](../docs/recovery.md#a-restored-cell) can show a tenant that has since left, or left and returned, as `active`. Until a controller seals it:

| Router | Result |
|---|---|
| Knows of a later move, from the controllers or from a refusal | It does not use a restarted server that shows such a tenant, and the full check refuses the tenant, because the cell's epoch is lower. A request waits, and then fails with 57P03 unless another cell serves it. |
| Knows of an unfinished cutover | It does not use an unconfirmed server that serves the tenant and may have lost its seal. Without the controllers, it first makes a server on which the tenant is `exporting` refuse that tenant, until the attempt is aborted, and so can serve the others. |
| Has heard nothing from the controllers for 2 s | Before it uses a server that has restarted, or that it has not used yet, it asks all other cells for later epochs and unfinished cutovers. If one does not answer, and no controller has confirmed the server since its start, requests wait and then fail with 57P03. |

A router that has missed the move serves the old rows if it lost the controllers less than 2 s ago, if it does not know the tenant's new cell, or if the restore is a snapshot of a running machine, whose server does not restart.

### During a cutover

Because of the guard, a router with an old route
cannot read or write the old cell. A refused request is **replayed** on the new owner if nothing of it has committed
and the client has seen no result of its transaction. While it waits in the router it holds no connection to a cell. If the
controllers are unreachable, the router follows the owner that the refusal names. A request that reaches the
target before its activation waits there, for up to 40 ms at a time, and continues as soon as the tenant is active. With a `statement_timeout` of up to 200 ms, it waits in the router instead.

| Request | What happens |
|---|---|
| Autocommit read, `BEGIN READ ONLY` | Runs during the freeze. Waits only from the seal to the activation. |
| Autocommit write | From the start of an attempt, is held once, for up to 25 ms, before it is sent. If the fence then refuses it, it waits and is replayed. |
| One pipeline or query string that writes | Waits, then is replayed. |
| `BEGIN`, with only `SET` and `SAVEPOINT` so far | Its first query waits, and the transaction starts on the new owner. |
| Transaction that has written | The cutover waits for it. |
| Transaction that has not written | Is replayed from its start on the new owner, and continues if the conditions below hold. Otherwise its next query fails with 40001. |
| Transaction with `nextval`, `setval`, `REFRESH` or an exception handler for `OTHERS`, `data_exception` or an SQLSTATE, also in a function that it names | Counts as a writer. |
| Open transaction with `SELECT ... FOR UPDATE` or `FOR SHARE` and no write yet; a running `SELECT` of that kind | The freeze waits for it, for up to 100 ms or its own lock timeout. During the freeze, such a statement waits as a write does. |
| `COMMIT` after the flip | Succeeds if the transaction has only read, at every isolation level. Fails with 40001 if it holds row, table or advisory locks, or can have run `NOTIFY`. |
| `PREPARE TRANSACTION` | Counts as a write, so the cutover waits for `COMMIT PREPARED` or `ROLLBACK PREPARED`. Those are never held. |
| `COPY FROM STDIN` | Waits before it starts. The cutover waits for one that began during the move, as for a transaction that has written. |
| Query string with several transactions | Waits before it starts, and is [guarded once](#query-strings). |
| `CALL`, `DO` that commits, `VACUUM` | Waits before it starts. It is not replayed once it has started. If it outlasts the seal and can have run `NOTIFY`, it fails with 55000 after its end. |
| Request with more than 64 KiB of results so far, or still running 1 s after its first notice | Is streamed, and is not replayed. |
| [Pinned](../docs/session-state.md) session | Ends with FATAL 40001, or with 08007 in a request that has written and can have committed. |

A transaction is replayed only if all of these hold:

- It began after the move started, and the move is no remap or revert of one.
- It has at most 64 KiB of requests, which took at most 1 s.
- Every row, tag, notice and error equals what the client has received, at every isolation level.
- None of its requests has failed, or has contained the end of a transaction.
- It has written no row and holds no row, table or advisory lock, neither on the old cell nor after the replay. The router reads that from the cell before each statement.
- Neither its statements nor the functions, views and policies that they can reach contain `NOTIFY`, `pg_notify` or SQL that the router cannot read. This misses a function in C, and one created in the last 3 s.

`now()` changes in a replay.

As soon as a move starts, a router makes sure that it has as many connections to the target as it needs on the source, within its share there, and prepares the tenant's statements on them.

| SQLSTATE | Meaning | Applied? |
|---|---|---|
| 40001 | The request waited 5 s, or its transaction spanned the flip. | No: retry the transaction. |
| FATAL 40001 | A cutover ended the transaction, with [`--cancel-writers-after`](#long-writers) or while [its router was paused](#the-admission-lock), or a pinned session's tenant has moved. | No: reconnect and retry. |
| 57P03 | The cell was unreachable for 5 s, or the route is unknown and the controllers are down. | No |
| 53300 | The pool stayed exhausted, or there are too many clients. | No |
| FATAL 53200 | `--max-buffered-bytes` stayed exhausted. | No |
| 3D000 | The tenant or cell is not registered. | No |
| 55000 | A cutover, or another of Cellshift's causes of 40001, interrupted a procedure or a request that contains `COMMIT`. | Possibly in part |
| FATAL 08006 | The connection to the cell was lost before any commit was sent, or with state of the session on it. | No |
| FATAL 08007 | The connection to the cell was lost, and a commit was possible. Or a procedure outlasted a cutover, and the new owner's global tables were not current within 5 s. | **Unknown** |

A router can also [delay the start of a long transaction](#long-transactions), and [repeat reads on the target](#reads-repeated-on-the-target) to warm its cache.

A transaction is replayed only if it began after the move started, holds no locks, and has at most 64 KiB and 1 s of requests. A move that remaps IDs replays none.

### Reads from standbys

Set `cellshift.standby_reads=on`, at startup or with `SET`. A single autocommit query, or a `BEGIN READ ONLY`
transaction, then runs on a standby of the owning cell. Reads still never go back, across clients, routers and
cutovers, and the client needs no token:

1. Before the statement, the router waits until the standby has replayed the primary's current WAL position.
2. Before it returns the result, it waits until the primary shows every commit that the standby showed, and checks that the tenant has not left.

Concurrent reads share each barrier. If one takes more than 100 ms, or the standby reports an error, the read runs on
the primary; after a failed barrier the standby is avoided for 1 s. A transaction that has already returned results
gets the error, or 40001. An autocommit query runs on the primary if it can reach a function with `EXECUTE`, or with a handler that could hide a refused write.
So does any statement that can take an advisory lock, pin its session or read a sequence's position, also through a view. If its transaction has already read from a standby, it fails with 40001,
and the session uses the primary from then on. Set `hot_standby_feedback=on` to avoid recovery conflicts.
For about 3 s after a migration, until the router has the [analysis of the new code](#the-cells-code), reads run on the primary.
A transaction that is already on a standby waits for that analysis, and gets 40001 after 5 s.
If a pipeline or an [edited query string](#query-strings) continues after the end of a standby's transaction, the remainder runs on the primary.

The barriers add at least five round trips to a read. Use the setting for queries that cost more than that, or when
the primary is short of CPU.

### Earlier measurements of the router

All figures are from earlier versions, on 32-core AMD EPYC virtual machines on shared hosts, with PostgreSQL 18, on loopback. Waking an idle core is
expensive there, so compare the rows and not the absolute times.

#### Throughput

```sh
go run ./bench/router -duration 3s -threads 16 -runs 3 -protocols simple,extended -cores 1
go run ./bench/router -duration 3s -threads 16 -runs 3 -protocols prepared -cores 1,4,8
```

64 `pgbench` clients read one row by a Zipf-distributed key and check its value. Each proxy runs on reserved cores, and the
clients and the server on the others. The figures are thousands of queries per second. The host
withheld 2% to 9% of the processors' time.

| Protocol | Path | Median | Runs |
|---|---|---|---|
| Simple | PgBouncer 1.18, 1 core | 25.6 | 20.7, 25.6, 28.6 |
| | Router, 1 core | 21.5 | 18.9, 21.7, 21.5 |
| Extended | PgBouncer 1.18, 1 core | 26.1 | 27.0, 25.3, 26.1 |
| | Router, 1 core | 19.9 | 19.2, 19.9, 21.7 |
| Prepared | Direct | 232 | 232, 249, 225 |
| | Router, 1 core | 22.1 | 21.8, 23.3, 22.1 |
| | Router, 4 cores | 51 | 50, 51, 71 |
| | Router, 8 cores | 84 | 84, 80, 87 |

**One core of the router has 85% of PgBouncer's throughput with the simple protocol and 79% with the extended one**, as medians
of the runs' ratios. The worst runs had 75% and 71%.

`-scenario standby` measures reads from a standby.

#### A lightly loaded router

With one router per application server, set `GOMAXPROCS=1`. At 90 queries per second, a router then uses 17 to 19 ms of CPU time per second instead of 17 to 22, and 3 to 4 ms without clients' queries.
`go run ./bench/router -rate 90 -clients 2 -cores 1,8 -reserve-cores=false -protocols prepared` measures such a load.

#### Route delivery

`go run ./bench/routes` starts 3 controllers, 200 router processes and 100 cells (databases on 4 servers) with 100,000
tenants, and makes 300 route changes. The routers have no clients. A time starts before the mover's call, so it
includes the etcd commit. Memory is the highest resident size of any process of the role.

| | Three runs |
|---|---|
| Until the last router has the change: median | 6.5, 8.4, 8.9 ms |
| p99 | 11.8, 16.5, 16.4 ms |
| Maximum | 15.2, 21.5, 22.8 ms |
| Controller memory, at the end | 303, 300, 298 MB |
| Controller memory, peak | 358, 346, 373 MB |
| Router memory, peak | 110, 121, 116 MB |
| Restart of all routers at once | 6.9, 10.0, 10.5 s |
| Adding all cells, with 10 million fence rows | 114, 149, 130 s |

`go run ./bench/routes` measures how soon 200 routers learn of a new route.

## Adapting an application

These passages supplement [applications.md](../docs/applications.md).

### The first move

```sh
cellshift tenancy infer --dsn "$CELL_1_DSN" --root projects > tenancy.yaml   # on the database that has data
$EDITOR tenancy.yaml                            # answer each UNCLASSIFIED and UNRESOLVED line, and review each GUESSED one
cellshift tenancy apply tenancy.yaml
cellshift cell add cell-1 --dsn "$CELL_1_DSN"
cellshift cell add cell-2 --dsn "$CELL_2_DSN"   # a database in which the application's migrations and seeds have run
echo 'guarded_roles: [app]' >> tenancy.yaml     # once the application's changes are deployed
cellshift tenancy apply tenancy.yaml
cellshift move start 1 --to cell-2 --wait
```

For a table that belongs to no tenant, write `global` if the application changes it, as with settings, and `local` if each cell has its own, as with a job queue.
Deploy the application's changes before you [guard the application's role](../docs/roles.md), which a move needs. A refusal prints its remedy. Rails's `with_tenant` has been run in Redmine 5.0. Redmine takes one such remedy, five edits of the draft, and two additions to the application.

## Limits of speed

These passages supplement [limits.md](../docs/limits.md).

- Tiles remove most of the cost of one random index that exceeds the target's memory, less of two, and little of three. They spread a range of old rows over up to 10 times as many pages.
- A table is read many times if it has no unique key, more than 64 partitions and indexes, or a text key with different collations on the two cells. The check of references reads a referenced table again for each large table that names it.
- A move reads the index of each `parent` link that lacks a foreign key, for all tenants. After a write in replica role, the next move does that for every link.
- A move copies an `immutable` table with `copy: all` in one stream.
- A new partition repeats the cutover's checks if only one cell has it at the pause, or if it has an index, constraint, trigger or privileges of its own.
- A slot exceeds its WAL budget briefly if a burst fills the rest of that budget within 200 ms.
- Back-pressure begins only after two slow rounds if the slow table has a deferrable constraint, or if a new mover's first keys of it conflict.
- `TestBudgetBoundsTheLatencyOfSimulatedClients` has the cases in which the throttle misses its aim.
