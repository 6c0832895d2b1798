# The read guard

**Problem.** A router that never hears of a flip must serve no stale read. Calling `cellshift.check_owner` with each round trip guaranteed
that, and made the primary's CPU time per transaction 1.6 times that of an unfenced server behind PgBouncer. For a moving tenant it was 5 times.

## The limit, and what each message costs

The limit is a router that sends no guard. It is below 1, because the router answers `BEGIN` itself.

A client and one backend on one core, PostgreSQL 18, a prepared one-row read of 30 µs. The variants alternate every 20 to 60 requests, and each figure is the median
increase of the backend's CPU time from `schedstat`. The machine was loaded; the ranges are those of two to five runs.

| Sent before the read | µs |
|---|---|
| `check_owner`, as before | 16 to 25 |
| Describe of a prepared statement | 0.1 to 0.2 |
| Bind of a constant SELECT | 1 to 2.5 |
| Bind and Execute of one | 3 to 4 |
| Bind of a domain whose check probes a Bloom filter; and assigns the tenant | 3 to 4; 7 to 8 |
| Bind and Execute that compares a generation, with one `set_config` or the domain below | 7 to 8 |
| Parse of a statement that names a table, which processes invalidations | 8 |
| Lookup of the tenant's row through a view, with three `set_config` | 11 to 20 |
| The COMMIT guard: before; now | 36 to 42; 6 to 7 |
| The replay's lock probe at `max_connections` 400: before; now, outside a cutover | 630 to 780; 0, or 6 before the first write |
| The hand-over: before; with its search for temporary objects in a function | 33 to 41; 25 to 34 |

## Two designs

**Cached admission (kept).** The first guard of a tenant on a backend is a full check, and returns the generation of the tenant's bucket. That generation is also a constant in
cached plans, which `begin_export` replaces. Three findings made it cover more than a transaction's first statement:

- An open transaction processes invalidations only when it takes a new lock. `pg_relation_is_updatable` takes and releases one, and as the check of a parameter's domain it runs
  before the plan is validated. Without the domain, three cases of `TestAdmissionEndsWithTheOwnership` read stale rows.
- A guard that fails would abort a neighbour's open transaction. So later guards fall back to the full check instead, which needs Execute. Only a replayable request gets the bind-only guard.
- The guard also assigned `cellshift.tenant`. A backend gets that for its session after 32 transactions of one tenant.

An admission belongs to one backend, so no failover or restore can carry it to another server. `spec/guard.pml` preceded the code.

**Registration (commit 95f1794, reverted by the next).** A router polls its registration every 50 ms, omits the guard for tenants that it has seen active in the cell's
generation, and acknowledges a new generation when its unguarded requests have ended. `BeginExport` evicts a router after 2 s.

`go run ./bench/fence -states idle -workloads mixed -rounds 9 -transactions 6000`, with one `-binary` per row, on 12 reserved cores of a machine at a load average of 50 to 80, data on tmpfs:

| Build | Median | The nine runs |
|---|---|---|
| `check_owner` in each round trip | 1.60 | 1.69, 1.62, 1.60, 1.50, 1.42, 1.69, 2.13, 1.34, 1.52 |
| Cached admission, always executed | 1.22 | 1.10, 1.59, 1.17, 1.27, 1.11, 1.25, 1.06, 1.22, 1.33 |
| **With the bind-only first guard** | 1.11 | 1.05, 1.27, 1.07, 1.11, 1.04, 1.17, 1.13, 1.20, 1.11 |
| Registration | 0.97 | 0.95, 1.03, 0.92, 0.97, 0.94, 1.13, 1.12, 1.14, 0.96 |

Registration is cheaper with one router, and loses overall:

- An eviction terminates every backend of the router. In its test, one long read of the moving tenant prevented the acknowledgement, and a *neighbour's* open transaction was lost.
  A paused router has the same effect. A move must not harm other tenants.
- The start of an export took 86 ms with one healthy router, and 2.07 s with an eviction. A forced seal and a revoked duplicate must wait in the same way.
- 200 routers would poll a cell 4,000 times a second. That was not measured; by the 30 µs above it is at least a tenth of a core.
- It needs `pg_signal_backend`, and does nothing for the moving tenant.

## Cold caches, and the moving tenant

The same benchmark for the third build above, five runs each: 1.17 with no move, 1.21 and 1.24 for a neighbour of a move and of an old copy, 1.61 and 1.65 for the moving tenant and
under reverse replication. That was more than the table of messages predicted, because a backend usually wakes on a core with cold caches. With 150 µs of sleep before each request
and no affinity, the read takes 150 µs, and two runs give:

| Sent before the read | µs |
|---|---|
| `check_owner` | 92, 96 |
| Lookup of the tenant's row | 70, 60 |
| Generation as a parameter, with the domain | 24, 34 |
| **Generation as a constant, which the planner folds, with the domain** | 13, 18 |
| The same without the domain | 7, 12 |
| Bind only | 4, 1 |

Two changes followed. A backend with a session tenant gets folded statements. And an exporting tenant's admission rests on a generation too, until the mover *announces* the cutover before
the pause; a seal announces it if nobody has. The model then showed that `begin_export` must still revoke: an announcement can outlive its export.

`go run ./bench/fence -workloads mixed -rounds 7 -transactions 6000` afterwards, on the same cores and tmpfs:

| State | Goal | Median | The seven runs |
|---|---|---|---|
| No move | 1.08 | 1.12 | 1.13, 1.26, 1.12, 1.17, 1.10, 1.07, 0.93 |
| Neighbour of a move | 1.08 | 1.16 | 1.29, 1.09, 1.57, 1.08, 1.08, 1.16, 1.29 |
| Neighbour of an old copy | 1.08 | 1.13 | 1.17, 1.27, 1.02, 1.00, 1.22, 1.13, 1.09 |
| Moving | 1.25 | 1.39 | 1.47, 1.26, 1.20, 1.22, 1.57, 1.39, 1.56 |
| Reverse replication | 1.25 | 1.55 | 1.78, 1.38, 1.55, 1.97, 1.37, 1.58, 1.31 |

**Every goal is missed.** The limit with no guard is 0.97. What remains is a Bind and an Execute before each later statement and `COMMIT`, and for a moving tenant before every statement,
with one `set_config`; its figures also include the write fence and the mover. Only the table of messages shows the gain of the last two changes. The builds were not alternated, and on another
machine, under `perf`, the medians for no move, a neighbour and the moving tenant were 1.08, 1.09 and 1.44 before them, and 1.14, 1.26 and 1.49 after.

## What failed

- **The benchmark was unfair at first.** With the router's threads on the servers' cores, a router *without any guard* measured 1.27 (1.10 to 1.38). The guess that the new guard was being planned
  for each execution was wrong. Each proxy now has one core of its own; `-share-cores` is the earlier placement.
- **Describe alone** would be ten times cheaper than Bind, with a check that runs during parse analysis. Not built: `RevalidateCachedQuery` marks a statement valid after the analysis, so an invalidation that
  arrives during it is lost, and no lock protects a function. During planning the statement is already valid, and receives it.
- The lock's relation was first a composite type, which no query can lock. `pg_dump` restored the domain before it. It is now an OID that names nothing.
- The first full check took 29 µs, against 19 before, a quarter of it for SHA-256. With `hashtext` it takes 21.
- For an exporting tenant, a TID scan or one assignment less saved at most 2 of 11 µs.
- The simple protocol's autocommit statements, until the bind-only guard applies, and all query strings with several statements, still parse their guard.

## A cell that is restored to a time before a move

Such a cell shows the tenant as active until a controller seals it, and it cannot tell its restore from a crash.

| Option | Result |
|---|---|
| A restarted server serves nobody until a controller confirms it | Complete, but a failover during an outage of the controllers would stop the whole cell. Not built. |
| Compare the cell's count of moves with the highest that the router has seen | Misses a router that was not using the cell, and a copy taken during the export. Not built. |
| **The full check refuses an epoch below the route's** | Covers every router that knows of the move. |
| **A cut-off router asks the other cells when a server has restarted** | Covers the others, if it can reach a cell that the tenant has moved to. |

The route's own epoch was the wrong bound: after a rollback, the source serves the tenant before it has that epoch, and `TestVoidedCommitIsRolledBack` failed.
The authority now states the bound, which only a commit raises.

What remains: a router that has missed the whole move and reaches neither the controllers nor the new owner; one that lost its stream less than 2 s before it used the restored server;
a snapshot of a running machine, whose server does not restart; and direct connections.

## Earlier: a registration per connection

A connection held a shared advisory lock while it read without the guard, and a move terminated the holders (bench/router/guard.go, `go run ./bench/router -scenario guard -clients 32`).
A prepared one-row read took 92, 93, 91 µs against 143, 144, 148 with `check_owner` on an idle machine, and 39, 38, 36 against 83, 68, 71 at a load average of 130.
Revoking 32 registrations took 12 and 56 ms. It terminated neighbours' commits too, and a lock per connection and tenant does not fit the lock table.

## One generation for the cell

**Problem.** The figures above hold for a connection that keeps its tenant. The folded and bind-only guards needed 32 consecutive transactions of one tenant, and an admission
belonged to one connection. An application server changes tenant with each request, so it got the parameterized guard, and a full check for each new pair of connection and tenant.

A prototype measured the statements on one backend of PostgreSQL 18, alternating every 20 requests, on a machine at a load average of about 50. The figures are the median increase of the backend's
CPU time in µs, back to back and with 200 µs of sleep before each request. The read itself took 20 to 23, and 44 to 61.

| Sent before the read | First of a transaction | Later |
|---|---|---|
| The generation as a parameter, Bind and Execute | 6.2; 15.9 | 4.8; 12.6 |
| **The generation as a constant, Bind and Execute** | 2.5; 7.6 | 1.9; 7.9 |
| The same with Bind alone; a domain assigns the tenant or processes invalidations | 3.1; 11.3 | 1.5; 5.6 |
| An empty statement, whose parameter's domain compares a sequence | 5.9; 15.9 | 1.9; 7.6 |
| A prepared `SET LOCAL`, then Bind alone | 20.5; 38.1 | |
| Bind of a constant, which does neither job | 1.3; 4.1 | 1.1; 1.9 |

Execute costs little once the planner has removed the full check, and it lets a guard fall back without an error. So that form serves every request. Bind alone remains for the simple protocol's autocommit
statements, where PostgreSQL 18 would not commit after an Execute. The guess that a sequence, which needs no plan, would be cheapest was wrong.

- **A constant needs few values.** With 128 buckets, a backend would hold several hundred guards, and plan them all again at each revocation. A cell now has one generation. A backend holds one statement
  per form under a fixed name, and parses it again when the generation changes. The registration of a foreign tenant, which every sign-up in the fleet causes, revokes nothing.
- **A revocation now ends every admission,** so a pool's connections share them, until the server's start time changes. A connection's first guard is still a full check.
- **A transaction adopts an admission only before its first message.** Parse takes a snapshot and has no guard, so a later adoption would admit a snapshot from before a move away and back.
  `TestSnapshotThatPrecedesAMoveGetsNoLaterAdmission` has that history.
- A client's session-level `set_config` of the tenant no longer costs a round trip for a reset, unless its next transaction has no tenant.

Deleted: the session tenant, the buckets, and the guards that took a generation as a parameter. One template makes the remaining forms.

### End to end

`go run ./bench/fence -rounds 5 -transactions 6000`, with `-scenario drivers` for the rows with 400 tables, and one `-binary` for each column, which alternate within a round. "Before" is the same tree with the
two commits of this design reverted. Three such commands ran at once, each on 10 of the 32 cores of an otherwise idle AMD EPYC machine, with PostgreSQL 18. The figures are the primary's CPU time per request,
divided by that of an unfenced server behind PgBouncer: the median and the range of five rounds.

| Traffic | Before | One generation | Registration (95f1794) |
|---|---|---|---|
| **400 tables, pgx, a new tenant for each request, no move, 10 reads per write** | | | |
| Prepared | 1.31 (1.26–1.45) | 1.22 (1.16–1.43) | 1.24 (1.20–1.31) |
| The same in the second command | 1.33 (1.25–1.37) | 1.23 (1.19–1.24) | |
| Unprepared | 1.18 (1.10–1.24) | 1.12 (1.09–1.21) | 1.10 (1.07–1.20) |
| Simple protocol | 1.24 (1.16–1.30) | 1.16 (1.15–1.28) | 1.18 (1.10–1.26) |
| **400 tables, pgx, prepared** | | | |
| No move, writes only | 1.23 (1.08–1.37) | 1.19 (1.09–1.29) | |
| Neighbours of a move | 1.34 (1.21–1.39) | 1.28 (1.21–1.36) | |
| The same, writes only | 1.53 (1.40–1.63) | 1.56 (1.39–1.67) | |
| One tenant, no move | 1.16 (1.07–1.39) | 1.20 (1.05–1.32) | 1.03 (0.97–1.04) |
| The moving tenant | 1.43 (1.29–1.46) | 1.44 (1.32–1.49) | |
| **8 tables, pgbench, prepared, one tenant** | | | |
| No move | 1.05 (0.98–1.17) | 1.10 (1.01–1.18) | 0.98 (0.93–1.02) |
| The same, writes only | 1.17 (1.12–1.25) | 1.21 (1.09–1.30) | 1.08 (1.05–1.15) |
| The moving tenant | 1.31 (1.24–1.41) | 1.30 (1.20–1.44) | 1.48 (1.41–1.62) |
| The same, writes only | 1.97 (1.84–2.50) | 1.99 (1.90–2.59) | 2.17 (2.07–2.70) |

**The goal of 1.08 is missed.** With changing tenants the new guard was cheaper in 19 of 20 rounds at 10 reads per write, and its medians by 0.06 to 0.10. A connection that keeps its tenant pays about 0.04 more in all three such rows,
which is within their spread, but expected: it now assigns its tenant in each transaction. The moving tenant gains nothing. A time limit ended the commands before `simple-one-tenant` and the moving tenant's writes on 400 tables,
so the bind-only guard of an exporting tenant, and each change by itself, have no end-to-end figure.

Registration omits a guard only for a connection that already has the tenant's admission and settings, so with changing tenants it is no cheaper than the new guard, and it keeps the faults listed above. Its one-tenant rows show
what no guard at all costs, on that commit's older fence. The remaining distance to them is one Bind and one Execute per round trip. Every ratio also includes the controllers' checks, which take 0.02 to 0.03 cores of a cell with 400 tables and no traffic.

## Bind alone for every first statement

**Problem.** One generation left the primary at 1.22 times its CPU time, and made a connection that keeps its tenant worse. Timings of single statements were too noisy to rank the
forms, and the machines have no hardware counters. `bench/fence/guard_forms.py` counts with callgrind on PostgreSQL 18, and simulates 32 KiB level 1 caches, which stand for a backend that wakes cold.

| Sent with a prepared one-row read | Added instructions | Added misses |
|---|---|---|
| **A transaction's first statement** (the read: 40,000 and 2,300) | | |
| Bind and Execute, which assigns the tenant, as before | 21,200 | 1,150 |
| **Bind alone, which assigns both settings for the session** | 20,700 | 1,070 |
| **Bind alone, without a parameter** | 7,800 | 390 |
| Bind of an empty statement, whose parameter is a label of an enum that a revocation renames | 5,300 | 170 |
| That label as a further parameter of the read itself | 1,000 | 70 |
| **A later statement** (the read: 33,500 and 1,890) | | |
| **Bind and Execute, with the domain** | 22,300 | 1,320 |
| The same, comparing a sequence instead | 22,600 | 1,200 |
| Bind alone, with the domain | 15,100 | 950 |
| Bind of an empty statement, whose domain compares a sequence | 16,600 | 910 |
| That domain as a further parameter of the read | 12,100 | 590 |

The guard added over half of a read's instructions, and only a guard without parameters and without Execute is cheap.

**Kept.** A transaction's first guard is Bind alone in every protocol. It assigns the tenant for the backend's *session*, and only when that has changed, so the other statements of an application's request
get the form without a parameter. Unlike the earlier session tenant, it needs no threshold: the assignment costs no more than the one that each transaction made.
The value is forgotten at each attachment, and restored only by a transaction that ends without an error, a rollback, a savepoint or a statement that can change settings.

- An exporting tenant's guard also assigned `cellshift.max_wait_ms`. It omits that before a query without a function call or a locking clause. A write that a view or policy hides there waits in the cell.
- Every guard must now override both settings of an earlier tenant, so the test of `has_assignments` is deleted, with the executed forms of a first statement.
- The cost: each revocation fails the first guards that are in flight, which the cell logs, and the router repeats those requests.
- Wherever a transaction can end without the router, an earlier tenant could reappear. The first version missed a procedure that follows another statement of its pipeline and rolls back, which PostgreSQL 18 does not allow.
  Such a request is now repeated on a backend without the assignment, or refused with 55000 if a part of it has committed, and its client gets no further session-level assignment.

**Rejected.**

| Option | Why |
|---|---|
| The enum | It saves 2,500 instructions for a second representation of the generation. As a parameter of the read, it means rewriting every Parse, Bind and description, and does nothing for the simple protocol. |
| A sequence as the generation | It needs no invalidation, and so no undocumented side effect. But it is no cheaper, and `pg_sequence_last_value` takes `ROW EXCLUSIVE`, so every reader would count as a writer in the mover's waits. |
| Bind alone for later statements | It cannot fall back to the full check, so the start of any move would abort every open transaction of the cell. |
| One guard per transaction, which takes a lock that a seal waits for | A seal must then terminate the tenant's old readers, whose `COMMIT` succeeds today. Releasing the lock early needs a router that is running. |
| No guard before the `COMMIT` of a transaction whose text only reads | A view can lock rows. The router knows the cell's code only as of 3 s ago. |
| One guard for the concurrent requests of a router | At 90 requests per second and router, there are none. |

**The side effect.** Later guards still rest on `pg_relation_is_updatable`. The installer now tests it with a second session, and records the major version that has passed. On any other, `admit_tenant` returns no admission.

### End to end

`go run ./bench/fence -workloads mixed` with `-scenario cpu`, `drivers -traffics prepared` and `orm`, at once on 10 to 12 cores each of an otherwise idle AMD EPYC machine with PostgreSQL 18. A round has 4,000 requests, or 2,000 for ActiveRecord,
and the builds alternate within it. "Before" is 92b1775 and "after" 5ed6d7e, which also has that day's changes of the write fence. The two bounds are `bench/fence/unsafe_guards.patch`. The figures are the median and the range.

| | pgbench, 8 tables, one tenant | pgx, 400 tables, a tenant per request | ActiveRecord, 5 tables, a tenant per request |
|---|---|---|---|
| **No move**, 7 rounds: before | 1.15 (1.09–1.18) | 1.24 (1.16–1.40) | 1.14 (1.03–1.25) |
| After | 1.10 (0.98–1.16) | 1.27 (1.11–1.39) | 1.13 (1.00–1.19) |
| Bound: Bind alone for later statements too | 1.05 (0.93–1.13) | 1.24 (1.11–1.37) | 1.09 (1.04–1.14) |
| Bound: no guard, only the tenant's assignment | 1.03 (0.97–1.11) | 1.11 (1.03–1.22) | 1.03 (0.89–1.15) |
| **A neighbour of a move**, 5 rounds: before | 1.22 (1.16–1.31) | 1.39 (1.27–1.42) | 1.23 (1.15–1.41) |
| After | 1.13 (1.09–1.18) | 1.33 (1.26–1.36) | 1.13 (1.10–1.33) |
| **The moving tenant**, 5 rounds: before | 1.33 (1.22–1.49) | 1.39 (1.32–1.44) | 1.26 (1.22–1.34) |
| After | 1.27 (1.18–1.37) | 1.34 (1.22–1.36) | 1.20 (1.15–1.27) |

With 400 tables and no move, unprepared statements went from 1.22 to 1.19, the simple protocol stayed at 1.21, and prepared statements of one tenant went from 1.20 to 1.16, all with overlapping ranges.

**The goal of 1.08 without a move is missed by all three.** The new guard was cheaper there in 6 of 7 rounds for pgbench, 4 for ActiveRecord and 3 for pgx, so **only the connection that keeps its tenant shows a gain**.
The host withheld 7 s of processor time in that run, against under 0.5 s in the others. During a move the new build was cheaper in 27 of 30 rounds, but that includes the fence's changes.

By the instruction counts, pgx should have saved a fifth of its guards' cost, or about 0.04, which these rounds cannot resolve. Half of its reads are in transactions, whose guards did not change, and each request changes the tenant.
Its limit is 1.11 with no guard at all, which is also what registration could reach at best. That includes the write fence, and 0.03 cores for the controllers' checks of 400 tables. So no guard can meet the goal on that application.
