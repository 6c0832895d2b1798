# One rule for links that change

## Problem

The fence sorted changes of a link into five messages (`c`, `d`, `t`, `o`, `p`), and the mover guessed which of them mattered: a reparenting only while a departure was
pending, a deletion never, a tree four levels deep. Each guess lost rows. The simplest case had no fault and no concurrency: transfer a project to the tenant,
give one of its issues another project, and the owner had 0 of that issue's 50 comments. `test/links` failed in all four subtests.

## The rule

docs/replication.md has its five parts, and `spec/links.pml` a counterexample for the removal of each. One message, `t`, names the key of any edge that ends. It keeps
the letter that an older mover treats as an arrival. `c` and `d` remain for inserted keys, and no longer wait.

| Question | Option | Result |
|---|---|---|
| Who gets the message? | Exporting tenants | Not built. A writer can be open across an activation or an aborted seal, so reverse replication would have to wait for every open writer of a parent table. |
| | One message without a tenant | Not built. The reader would have to know the tenants of paused moves, and each ledger counts its own spool. |
| | **Exporting, importing and undecided tenants** | Chosen. |
| Snapshots that have not written | Wait for them | The earlier design. A neighbour's report blocked the cutover. |
| | Outdate all, with `move_counter` | Not built. Any update of an ancestor then fails a neighbour's write after the seal. That refusal existed already, because the reverse import advances that counter. |
| | **Outdate by the key's hash**, in `edge_counter` | Chosen. It must include neighbours' keys, which can become the tenant's after their wait. |
| The wait | A goroutine with numbered, ordered waits | Removed. |
| | **A list of transactions per round and parent table**, polled before each snapshot | Chosen. It needs no shared state, and names only writers of that table's descendants. |
| Prepared transactions | Wait for all, after the open ones | Removed. A prepared transaction keeps its virtual ID in `pg_locks`, so one view has both. |
| A deleted parent without a foreign key | Decline the shortcut | 17 cached plans per table instead of 2. |
| | **Log in the shortcut** | Chosen. |

The wait for a released key on the target now uses the same listing. A `fence.Wait` is a list in one process, of virtual IDs that are valid until the server restarts.
Two waits outlive both, and so keep a stored form:

- **The horizon of released keys.** The controllers prune in a reconciliation that keeps no state and must not block, while no mover need be running. Only an import may outdate snapshots, since
  that refuses writes. So pruning must outlast every older snapshot, and one transaction ID per row says that. It reads `open_transaction` too. A list would be one array per released key.
- **The blockers of an assignment request.** One statement reads the holders of each row's lock, and deletes the requests without any, in the transaction that checks their rows. A list in the mover would add
  a round trip to the pause. The stored IDs also survive a restart, after which a prepared transaction has a new virtual ID, so there every prepared holder blocks.

## Holds

A held write used to be refused at once. It waits in an AFTER trigger, so it already has a lock on a child table, and the next wait lists it.

| Option | Result |
|---|---|
| Let an awaited transaction pass | Not built. Its commit ends an edge, whose wait lists the next held write. With two sessions that never ends. |
| Always refuse a held write when the hold ends | Not built. Simple, but a hold without a flip would fail valid writes. |
| **Exempt it** | Chosen. Without an open savepoint, a held write either takes the tenant's lock or aborts its transaction. So it is in the final snapshot or never commits, and the final round lists the subtree. |

A transaction that has the tenant's lock, has a savepoint or blocks another session passes. If all transfers are of that kind, no hold helps, so every third hold refuses them.
`TestCutoverCommitsWhileTheTenantKeepsReparenting` has both workloads. The alternative, a freeze that lasts until the neighbours' writers have ended, would stall every write; it was not built.

The cost of treating all keys alike is that a reparenting inside the tenant now blocks the flip too.

## What went wrong

- The first version listed a subtree only if its key was the tenant's, as the rule says. The model, `test/links` and 9,200 other random histories passed, and
  `TestRandomSchemaMatchesOracle` failed with 4 of 6 seeds. Under `any_of`, a neighbour's or an absent key has descendants that fall back to the tenant, and a cascaded child falls back
  while it is being deleted. Neither the model nor those histories has a row with both a parent and a fallback.
- It also swept orphans after every listed key. That released the claim of a deleted key, and 10 collision tests failed. Only a transfer sweeps.
- A key whose own chunk is in flight is on neither cell. So any ended edge marks the chunks in flight for a search for orphans.
- An insertion needs no wait only if every writer below an absent parent logs. Four did not: a row that falls back, a parent that appears between the lookups of the owner and of its absence,
  a write that resolved its owner before it waited for the freeze, and one that began during a seal which was then undone. The old wait for `c` had hidden the second and the fourth.
- The wait after an aborted seal was selected by the attempt's error. The barrier of global tables later reused `errNotDrained` after the seal, which skipped it. It is now selected by whether the seal was sent.
- A fallback key was judged by its committed descendants. An uncommitted one was lost. Counting every absent key as the tenant's would remove that search, but a neighbour's deletions could then block
  the cutover forever, since no hold applies to them. So the writer of a row that can fall back to an exporting tenant takes the lock.

## Replica role

A write in replica role can leave an orphan under a validated foreign key, before a move or during it. An ordinary insert of its parent logged no new key, and the cutover committed without the child.
It also did not wait for an open writer whose parent had been deleted and inserted again.

| Option | Result |
|---|---|
| Log every inserted key | Not built. It is the least code and covers orphans of any age. But every round, including the final one, would search for children, with a scan if their column has no index. |
| Only void the verification | Not built. The parent can be inserted after the next one. |
| A row per written table | Not built. An older snapshot misses it, and no wait covers a snapshot that has not written. |
| **One sequence per cell** | Chosen. It replaces the four tests of the session's role, and its value is in the catalog's digest and the child tables' fingerprints. |

An ordinary write of a linked table compares the trigger's name once. A table with foreign keys to the root did so already while no tenant moves. That was not measured.

## Neighbours

- Each reparented row had a deferred check, which bound the table's definition: about 2 ms per row at commit. Only a row whose new parent is absent needs it.
- "Names an absent parent" came from treating any update of the parent as a possible deletion. `FOR KEY SHARE` tells the two apart under an old snapshot.

## Still open

- An old snapshot cannot change an existing row below an absent parent after a seal, even if its own transaction has deleted that parent.
- An orphan from before the fence's installation needs `record_replica_write()`. The sequence also changes neither an import's claims, nor the choice of the tables that can fall back,
  nor that of the writers which are awaited after an activation or an aborted seal: those still trust a foreign key. No loss from that was reproduced.
- The general path and `guard_unbound_change` each have the write rule. The second runs when generated SQL no longer matches the catalog, and PL/pgSQL cannot pass rows to dynamic statements of its own language.
- A pending key costs the final round a lookup, and the tenant's deleted parent a listing before the writes. Neither was timed.
