# Independent check of key zones, reference checks and removed edges

A model that had not written the code read the diffs of these mechanisms, and then tested them with psycopg clients of its own, on real processes and PostgreSQL 18.
The machine was loaded, so nothing here is a timing.

## The promises, and what was compared with each

| Promise | Record |
|---|---|
| 1. Every acknowledged write is on the owner exactly once | Each client owns its rows, so its last acknowledged write determines each final row. |
| 2. At most one cell accepts the tenant's writes | The same for clients of a paused router, and direct writes to an old copy |
| 3. No read is older than what its client has written or read | Each read against the client's own acknowledged writes |
| 4. A cutover follows verification, and a failed move harms nobody | The target's rows before and after a failed move |
| A claimed key is not another tenant's | The claims and the children that a neighbour sees while it holds the key |
| Closure: no reference changes what it names, and no row that stays names a purged one | Whether the cutover or revert waits |

## Found

| Fault | Cause | Result |
|---|---|---|
| A tenant of more than four chunks flipped after it had gained a row that another owner's row names. | Rounds searched only for the referrers of rows that leave. | Fixed; see [reference-scan.md](reference-scan.md). |
| It flipped after one transaction had given a referenced unique value to a neighbour's row. | A departure was found only by the primary key. | Fixed there too. |
| It flipped after its application had written a `local` row, or one with a NULL owner, that names one of its rows. | No round sees such a row, and the scan at the gate was gone. | Fixed: the gate reads those rows, or the last pages of a large table. If a table passes 100,000 rows during the run, the tenant can still flip; the purge is then refused. |
| Rows of a polymorphic type that the tenancy file lacks stayed behind without a message, if they were in the middle of a large table or appeared during the move. | Only preflight looked, and only at a sample. | Fixed, below. |
| The same for any such type in a `citext` or `char` column. | No condition on such a column excludes another, so every type counted as declared. | Fixed. |

The release 915fde8 waits in the first three cases, so they were regressions.

### Polymorphic types

Such a row has no tenant. A chunk's predicate omits it and the fence does not log it, so neither the chunks' nor the rounds' checks can find it.

| Option | Why not, or why |
|---|---|
| Treat it like a row below an absent parent, which is locked and logged | Exact. But a cell that a tenant has left refuses such rows, so neighbours could no longer write a type that rightly has no tenant. |
| Collect the types in the statement that checks a chunk | That statement reads other owners' rows only for some tables, and misses later rows. |
| **List the distinct types in preflight, and again at a gate** | One index seek per type if an index starts with the type column, as Rails creates it. Otherwise preflight reads the table, as it already does on the target, and the gate samples. |

Still missed: a type whose first row commits after the gate, and one whose rows were all written after preflight into the middle of a table of over 32 MiB without such an index.
My first gate was throttled. It runs on the round loop, so a closed throttle would have stopped the rounds.

## Not broken

| Mechanism | Test | Result |
|---|---|---|
| Key zones | The tenant inserts and deletes keys in the target's open zone, in six tables. Five neighbours insert the same keys under both isolation levels and roll back. The zones are reopened 105 times, and the mover is killed 7 times. | 769 inserts in a zone and 4,224 outside; none met a claim or a child. With `close_zones` emptied, the same checker reports 55 violations. |
| Deletions of global rows, and the cache of a bulk statement's parents | Three runs, with the home on the source, the target and a third cell. 1,032 deletions race with writes that name those users, beside 232 updates of 6,000 rows. The mover is killed 21 times and paused 11 times. | 12,699 acknowledged writes and 15 flips. Every read, the owner and the old copy equal the record. |
| References that a round sees | A reference to a neighbour, an ancestor or a referrer that leaves, a lookup row that the target lacks, and one violation among 12,000 keys. Forward and in a revert; with the mover dead during the change, killed after it, or without its slot. | Each waits. |
| A start that samples keys | 2.1 million rows on each cell, with one collision in the middle: on a deferrable index, and on a parent key with children on both cells | The copy fails and names the key. The target is unchanged. |
| Removed edges | Three runs in which subtrees of four levels change tenant, lose and regain parents and exchange unique values, from the copy until the seal, with 26 kills | 5,197 commits. The target has exactly the tenant's rows. |
| The guard that assigns the tenant for a backend's session | Two tenants on two routers, with errors, savepoints, pipelines and `SET LOCAL`, through 30 reverts, half of them with a router paused | 27,816 reads had their own tenant's settings and the current counter. |
| A cascade into an old copy | Six direct writes in the cascade's transaction, each also from an application's trigger | All refused |

I only read the single wait for open transactions, the pruning of released keys, the reuse of control connections and the priorities of rounds. Apart from the runs above, which use them, they have no test of mine.
I killed no server and no controller.

## Changed tests

| Test | Judgement |
|---|---|
| `TestScanDuringTheCopyLetsNoReferenceThrough` was removed with its scan. | `closure_chunks_test.go` has both of its violations, a restart and a revert, but no transaction that is open across a check. It expects a neighbour's late reference to pass the cutover, which is a weaker promise than before. |
| `test/gitlab` has one move instead of three. | The hardest remains, and its writer no longer stops at a refusal. It now runs by default, but not with the race detector. |
| `test/links` omits the fallback families from half of the batches. | Those log for every moving tenant and so hid faults of the others. They get half as many histories. |
| `step_test.go` has no orphan sweep. | The sweep is gone; `spec/links.pml` has a counterexample for each rule that replaces it. |
| `TestInstallMigratesTheClaimsOfFormatVersion2` keeps no transaction open. | Installation no longer prunes released keys. As strict. |
| `test/global` deletes every 0.5 s instead of 3 s, and `admission_test.go` has six more cases. | Stricter |

No test in `test/faults`, `test/sabotage` or `test/promises` lost a line.
