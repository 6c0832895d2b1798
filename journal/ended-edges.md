# One rule for links that change

## Problem

The fence sorted changes of a link into five messages (`c`, `d`, `t`, `o`, `p`), and the mover guessed which of them mattered: a reparenting only while a departure was
pending, a deletion never, a tree four levels deep. Each guess lost rows. The simplest case had no fault and no concurrency: transfer a project to the tenant,
give one of its issues another project, and the owner had 0 of that issue's 50 comments. `test/links` failed in all four subtests.

## The rule

docs/internals/replication.md has its parts, and `spec/links.pml` a counterexample for the removal of each. One message, `t`, names the key of any edge that ends. It keeps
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

## One wait

Every wait for open transactions now lists `cellshift.open_transaction` and polls a `fence.Wait`, a list in one process that is valid until the server restarts. Four had their own form.

| Wait | Was | Is |
|---|---|---|
| Released keys | A transaction ID per row, compared with the oldest snapshot | The cell's monitor keeps one `Wait` for its connection. The column `horizon` only labels the rows that a wait covers. |
| Assignment requests | An array of virtual IDs per request, updated at each poll | One `Wait` per batch of requests. A new run waits again. |
| Sign-ups | A view of its own, with one identifier for all prepared transactions | A predicate on a granted lock |
| Writers of a deferrable index | A loop over `pg_locks` | The same predicate |

The earlier reason for the horizon was that the controllers prune without state. They hardly pruned: the call was in the fence's installation, which runs only after DDL,
so the table grew for as long as a cell had an import. The monitor now prunes every 5 s.

A `Wait` per request was built first. It took 32 more lines, and gains nothing, since any request prevents the seal. The cost of either is two more round trips in a final round that assigns a row,
which needs a second round anyway. That was not timed. `earlier_transaction` remains stored, but is a filter of these listings, not a wait.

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

## Lines

The count is the sum of added less deleted lines, from `git show --numstat`, over the files under `internal/` other than tests and test data, for each commit that changed the rule.

| Commits | Lines against 915fde8 |
|---|---|
| The rule as designed, in place of five kinds of message (74dc3f8, 9afa6dc, 855cfeb) | +22 |
| Fallback rules (15d27d8, b976116), and a parent without a tenant | +95 |
| Replica role (31ef37d) | +30 |
| Special cases for chunks, deletions and evictions (3d42589, c1e3c1c, 28a63c8, 64251b5) | +108 |
| [One rule for removed edges](removed-edges.md) in place of those and of the orphan sweep, and the package `edges` | -24 |
| A parent that a cascade deletes from a copy | +32 |
| **Links** | **+263** |
| One wait, with the pruning that was missing | +66 |

An earlier estimate, +160, was too low. **The goal of fewer lines than 915fde8 is missed.** That release had no code for most of these faults.
The model has a counterexample for each remaining guard, so none can simply go. These would each save 10 to 30 lines, and were not built:

- Lock every writer below a row that can fall back, instead of searching a pending key's subtree for such a row. Every write of those tables would resolve each ancestor's fallback.
- List the target below every ended edge, instead of looking its key up there. A neighbour's key would cost one search per link, also in the pause.
- List before the writes in every final round. That adds a round trip to most pauses on schemas without foreign keys.

The round loop did shrink: `internal/mover/replicate` lost 402 lines and 14 methods of `run` and `roundLoop`, most of them to `edges.Tracker`, which sees only the applier, the backlog and one pool.
Three assumptions are gone: a bounded depth of trees, that a sweep precedes the return of a parent, and that a foreign key's parent always has a tenant.

## Still open

- An old snapshot cannot change an existing row below an absent parent after a seal, even if its own transaction has deleted that parent.
- An orphan from before the fence's installation needs `record_replica_write()`. The sequence also changes neither an import's claims, nor the choice of the tables that can fall back,
  nor that of the writers which are awaited after an activation or an aborted seal: those still trust a foreign key. No loss from that was reproduced.
- A pending key costs the final round a lookup, and the tenant's deleted parent a listing before the writes. Neither was timed.
