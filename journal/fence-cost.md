# The fence's cost for a neighbour

[fence-cpu.md](fence-cpu.md) continues this, with another benchmark. 0e62bd1 has the one used here.

## Problem

Every write of every tenant fires the trigger, so its cost is paid with no move running. The target
was 5% of pgbench-style throughput. **It is missed on loopback**; docs/fence.md has the figures.

The first design looked the tenant up in `cellshift.ownership` for each row. It cost 11% of TPC-B
throughput (8,762, 9,398, 9,189 tps against 7,817, 8,096, 8,149; alternating, asynchronous commit,
8 clients, PostgreSQL 18, load average under 10).

## Where the time goes

One pgbench run that mixes eight tables with different triggers. One-row updates, 4 clients, mean
latency in µs without the slowest 5%, three runs:

| Trigger | Runs | Added |
|---|---|---|
| None | 140, 125, 126 | |
| Empty PL/pgSQL function (the floor without a C extension) | 146, 130, 130 | 5 |
| Lookup | 170, 151, 149 | 26 |
| Lookup in a single statement | 167, 150, 147 | 24 |
| Lookup with `SET search_path` | 175, 155, 153 | 30 |
| Bitmap constant in the trigger's plan | 152, 135, 134 | 10 |
| Bitmap behind one shared function | 155, 137, 137 | 12 |
| The same function in a WHEN clause | 162, 145, 143 | 19 |

Starting the executor is most of the cost, so tuning the query gains little. A WHEN clause avoids
the trigger call and still loses, because it is parsed again for every statement.

## Choices

- **A bitmap in a cached plan.** Behind a shared function, which costs 2 µs and keeps one copy per
  session instead of one per table. It has at most 64 KiB; with 100,000 foreign tenants about 17% of
  the active ones share a bit and fall back to the lookup.
- **No WHEN clause for ordinary sessions.** The mover's exemption is on a twin trigger that fires only in replica role.
- **No `SET search_path`** for plain column rules; every name is qualified instead.
- **One statement first** for rules without parents.
- **A short path for the exporting tenant** (`admit_row`), committed together with the bitmap and not measured alone.

The bitmap costs elsewhere: each start of an export or registration of a foreign tenant makes every
session plan one expression again, and the export waits for transactions that have locked a table for writing.

## Result

Three builds of `bench/fence` in alternation, asynchronous commit, 4 clients. Median latency added in
mixed runs, in percent. The load average was 60 to 170 from other work, which inflates the baseline of some runs.

| Build | TPC-B, active | Update, active | Child update, active | Update, exporting |
|---|---|---|---|---|
| Lookup | 48, 26, 16 | 22, 29, 32 | 35, 53, 53 | 79, 119, 118 |
| Bitmap | 16, 23, 12 | 17, 17, 10 | 49, 49, 48 | 96, 94, 59 |
| Bitmap, one statement first | 14, 15, 8 | 15, 15, 6 | 43, 44, 20 | 100, 104, 49 |

In the fastest runs a column rule went from 14 to 16 µs per row to 7 or 8. A parent rule gains little,
because its own lookup starts the executor anyway. Under that load, separate runs of the variants were
useless: the median of fenced TPC-B runs was anywhere from 24% slower to 14% faster than the unfenced one. That is why
the benchmark also mixes them in one run.

## On an idle machine

Trigger variants in one mixed run, 8 clients, asynchronous commit, no foreign tenants. Median µs, three runs:

| Trigger | Column rule | Parent rule |
|---|---|---|
| None | 185, 185, 184 | 187, 189, 191 |
| Empty | 192, 193, 190 | 195, 197, 200 |
| Only the new row's bit, with the bitmap in the trigger's own plan | 197, 197, 195 | 220, 222, 225 |
| Only the new row's bit, through `is_unfiltered` | 199, 200, 198 | 259, 262, 265 |
| The fence | 201, 201, 199 | 271, 273, 278 |

For a column rule the fence is 4 µs above an incomplete best case, and even that costs over 6%. Nothing was tuned there.

**The 40 µs between the third and fourth rows of the parent rule were a defect.** PostgreSQL rebuilds a cached plan
when `search_path` differs from that of its last use. Triggers of parent rules set it and those of column rules do
not, so each change between them planned `is_unfiltered` again, and decoded the bitmap. No workload had shown it,
because each wrote tables of one rule, and the filter had its minimum size. Now each kind of trigger has its own copy of
the function, and `admit_row` sets the path. `TestAlternatingRulesReuseCachedPlans` counts the plans.

The workload `both-rules`, asynchronous commit, three alternating runs of each build. Change against no fence, in percent:

| Foreign tenants | Build | `active` throughput | `active` latency | `exporting` latency |
|---|---|---|---|---|
| 0 | Before | -40, -28, -24 | +48, +43, +44 | +147, +190, +195 |
| | After | -14, -10, -12 | +12, +13, +14 | +39, +40, +45 |
| 91,000 | Before | -65, -70, -69 | +224, +210, +219 | +351, +354, +368 |
| | After | -25, -9, -15 | +13, +15, +15 | +38, +44, +43 |

## Not done

- A parent rule could skip its lookup while the cell holds rows of active tenants only. But an import does not wait
  for writers whose plan has the old flag, so they could change imported rows.
- `check_owner` still queries (10 µs). A reader takes no lock that would make it process invalidations,
  and the bitmap would accept another spelling of a departed tenant's key.
- Even an empty trigger costs about 4% of a one-row update on loopback. Going below that means installing
  triggers only for the duration of a move, and giving up the fence for foreign tenants.

## Cached plans and autovacuum

In a run of 100 cutovers, every client of both cells stalled for up to 11 s, once a minute. The period matched both autovacuum and the
controllers' check of the sequences. A profile of the stall settled it: 67% of the machine was in `PlanCacheRelCallback` and its callees.

A session visits all of its cached plans for each invalidation of any relation, and vacuuming or analyzing a table sends several. PL/pgSQL caches a plan for
each expression that it has run. An exporting tenant's writes ran about 23 in each table's trigger (counted in the source), so 400 tables gave
several times the application's own 1,600 statements. A move provokes exactly this, since all of its target tables are due for analysis.

Tables without children now accept the usual write in 2 expressions with a column rule, and 7 with a parent rule. `RETURN NULL` was one of the 23;
returning a variable needs no plan.

| 50 cutovers across an autovacuum pass, one run each | Write stall, median | Maximum | Read stall, maximum |
|---|---|---|---|
| Before | 50 ms | 3,246 ms | 3,529 ms |
| After | 39 ms | 76 ms | 107 ms |

Two later runs of 100 cutovers, beside other work, still had maxima of 696 and 825 ms at the same period. They were not profiled.

[fence-shared-plans.md](fence-shared-plans.md) continues this.

## A second attempt at 5%

An 8-core virtual machine, synchronous commit, 8 clients, 91,000 foreign tenants. Three changes were committed together, and not measured alone:

- The shared functions of fence-shared-plans.md. A parent rule with one plain link no longer sets `search_path`.
- Two bits per tenant in 128 KiB instead of one in 64 KiB: by calculation 2.5% false positives instead of 16%.
- A constant list of the exporting tenants, as a hint. Such a tenant takes its lock first, and so reads its state once instead of twice.

Latency added in mixed runs of 6 s, in percent, three alternating runs:

| Transaction | `active`, before | After | `exporting`, before | After |
|---|---|---|---|---|
| TPC-B | 7.6, 10.3, 9.9 | 8.5, 8.6, 8.4 | 30, 36, 36 | 28, 31, 30 |
| Update, column rule | 7.4, 6.6, 9.2 | 7.0, 5.8, 6.6 | 24, 27, 31 | 23, 24, 25 |
| Insert of a parent | 9.2, 10.3, 10.5 | 6.2, 7.1, 7.4 | 34, 40, 43 | 28, 32, 32 |
| Update, parent rule | 14.3, 16.2, 17.4 | 15.1, 14.9, 14.6 | 27, 31, 32 | 28, 29, 29 |
| Both rules | 10.4, 11.6, 10.4 | 9.1, 9.3, 10.3 | 27, 31, 29 | 26, 25, 25 |
| Update during an import | 9.4, 6.7, 7.2 | 3.7, 7.2, 2.7 | 22, 16, 14 | 10, 13, 8 |
| Insert of a parent during an import | 25.6, 19.3, 15.5 | 19.1, 18.9, 19.1 | 40, 26, 25 | 25, 24, 29 |

The last two rows had unfenced baselines of 2 to 4 ms instead of 1, probably from other load on the host. So had an earlier series, in which an active
tenant's update went from 13.4, 6.2, 7.1 to 4.0, 4.1, 5.2, and its insert from 29.5, 18.9, 10.0 to 15.6, 15.8, 20.6.

**The gain is one to three points for an active tenant, often within the noise, and the target is still missed.** The guess that `SET search_path`
and the exception block dominate a parent rule was wrong. Stand-alone imitations of the trigger, in one mixed run, three times:

| Trigger | Added latency, % |
|---|---|
| Empty | 2.5, 2.5, 1.5 |
| SECURITY DEFINER, one constant condition | 3.3, 2.8, 1.3 |
| Column rule as built | 5.5, 5.9, 5.1 |
| Without the branch for exporting tenants, which would need a second plan | 4.9, 5.2, 3.8 |
| Also with a copy of the filter in each table's plan | 4.4, 5.2, 2.9 |
| Also with an integer key as the bit's index | 3.3, 3.6, 2.5 |
| Parent rule as built | 16.5, 18.7, 15.6 |
| Without the exception block | 15.2, 17.0, 14.1 |
| Also STABLE, with its own copy of the filter and no comparison of keys | 12.9, 13.7, 10.9 |

A copy of the filter per table is 50 MB per session with 400 tables. The parent's lookup is most of a parent rule's cost, so only skipping
it would reach 5% (second row). That needs proof that the cell has no row of any filtered tenant. A `foreign` tenant can have rows, so
the proof would rest on a chain of foreign keys to the root, and on serializing sign-ups with registrations. It was not built.

Built and removed, because the four together changed nothing: a separate first statement for tables with children, a short circuit between the two bits, one
statement less in the shared function, and logging a one-column key without loops. Column rule: 5.6, 5.2, 7.5 before and 5.8, 6.3, 5.7 after. Parent rule:
11.8, 14.3, 15.6 and 14.4, 13.0, 10.3. Exporting, column rule: 23, 21, 26 and 22, 25, 25.

`check_owner` could use the filter under READ COMMITTED, if it first locks some relation to process invalidations, and checks the key's spelling. An imitation
added 10, 9, 8 µs to a point read of 37 µs, and the query 14, 13, 12. Exporting tenants would pay for both, and
every reading session would decode the filter after each change, so it was not adopted.
