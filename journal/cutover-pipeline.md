# Seven round trips

## Problem

The pause was 14 to 16 round trips (cutover-limits.md), because each step waited for the answer to the previous one: freeze; marker and snapshot; read;
write; references, once or twice; the list of new parents; claims; commit; drain record; seal; the authority; activation. A round and 5 ms of grace preceded them.

The limit is set by the data. The keys are known only after the freeze (1), the rows only after the keys (2), and the target must get them (3). The authority needs two
and the activation one. That is six, if the mover never has to see a transfer's results before its commit. It does have to: the stored rows are compared
byte by byte in the mover, and a trigger on the target could otherwise commit rows that nothing attributes to the tenant. So seven.

## Options

| Step | Option | Outcome |
|---|---|---|
| Marker | Commit it on the freezing connection, under a session-level lock | Not built. An error between the two transactions leaves the tenant frozen with no timeout. |
| | A second session polls for the freeze | Not built. `pg_sleep` has a resolution of 1 ms. |
| | **A second session waits for an advisory lock that the freeze releases** | A leaked lock blocks only that session. The seal already checked that the marker follows the freeze. |
| Its number | The reader's next number | Rejected by reasoning: it can commit after a higher one, and "some marker at least this high" would then hide a restored source. It has a reader ID of its own. |
| Checks | Pass the claimed keys between statements in settings, and run everything on the server | Not built. Every transfer would plan the statements that few need. |
| | **Send the first pass with the rows, and the second, as assertions, with the commit** | An assertion that finds a row aborts the transfer, which is then repeated step by step with the old error messages. Ordinary rounds use the same code. |
| Drain record | One transaction for the whole final round, with the record in it | Not built. Planning one table takes about 1 ms, and eight connections share that. |
| | Keep all transfers open until the last one is checked | Not built. 32 jobs that hold some of nine connections and wait for more would deadlock. |
| | **The record waits on the server for the transfers' transaction IDs** | It also proves their commits, which the mover used to assert. |
| Seal | After the drain record | One more round trip. |
| | **Beside it** | A sealed source can now have an undrained target, which could not be voided. So the target records the attempt's beginning during the freeze. The seal checks the target's ledger as of then, and the drain record requires that it has not changed. |
| Descendants | List them before the transfers | Three round trips per level. They now take one, on the snapshot's own connection. For inserted and deleted parents they run beside the transfers, and a second replacement follows only if they find a row. |
| Authority | Any controller | A follower forwards the write, which adds one. Followers now mark their answers, and the mover moves on to the next controller. Not measured alone. |
| Release | One probe per router polls the target | By the code, one and a half round trips for each waiting request. Requests now wait on the target for a lock of the mover's session. Not measured alone. |

The model has five new guards for this, each with a counterexample. The concurrent steps first tripled its largest search, from 7.7 to 26 million states.
Merging steps gave 20.7, omitting one of the two orders 19.5, and omitting the separate begin record where there is no void 11.0.

## Counting

A delay and a division by it count processor time as round trips. A logical clock in the proxy counts heartbeats. `faultproxy.Lockstep` instead holds the answers until
no thread of the cluster is runnable. With 40 ms of delay and the fault tests' workload, the first version paused for 262 ms: six round trips of the mover, with one controller.
The lockstep, with other writes, then found what that run had missed:

| Finding | Round trips of the mover |
|---|---|
| A check ran concurrently with the attempt, so the pause opened a new connection: login, settings, identity, statements | 16 to 18 |
| The spool's query was described before it ran | One more |
| My lockstep held the second segment of an answer for another step | Two more, in the proxy only |

## The grace was not idle

Without the 5 ms, 6 routed transactions got 40001 in 15 cutovers at 1,000 writes/s. By the code and the workload, they had run `SELECT FOR UPDATE` on a hot row and met the freeze at their write; the refusal
released the row, and the replay read another value. A fixed wait cannot cover that at 3 ms per statement. Treating such a read as a write would let one idle lock holder prevent every cutover.
The router now takes a second advisory lock before a locking read of a moving tenant, and the freeze waits for it, for at most 100 ms. The next run of 15 cutovers, at 500 writes/s, had no error.

## Loopback

The goal is half of the peer's excess over its control, and it is missed. `bench/move cutovers -methods cellshift,native-4` with 100 tables, 1,000 writes/s and 2,000 reads/s, on 12 reserved cores
and a shared disk. Medians of 15 cutovers in ms, one run each:

| | Longest write | Control | Peer | Its control | Share of the peer's excess | Pause |
|---|---|---|---|---|---|---|
| The pipeline, without the grace | 50 | 16 | 50 | 12 | 91% | 25 |
| Also the wait at the target, and the wait for locking reads | 53 | 15 | 56 | 9 | 80% | 30 |

The second pause is freeze 3.7, drain 10.8, seal 3.8, commit 5.0 and activation 4.2. Round trips are free here. The marker, the seal, the authority and the activation
are four durable commits in a row, about 12 ms on this disk with the drain at zero. The goal allows 23 ms, of which the requests that queue behind the pause, and then run on backends
without plans, already take 7 to 9. The drain is mostly the planning of unprepared statements, by reasoning and not by a profile; prepared statements per table, on connections that keep their tables, were not tried.

## Separate machines

`bench/remote run -native-schema -long-writers 0 -writes 500 -reads 1000 -connections 32 -interval 2s -moves 34 -control 40s -peer`, one run of d73e98b on nine virtual machines.
An empty query from the client to a cell took 3.3 to 5.6 ms, and the mean steal time was 0.2% to 6% per machine. Median and maximum of 34 cutovers, in ms:

| | Longest write | Its control | Longest read | Its control | Pause |
|---|---|---|---|---|---|
| Cellshift | 64 and 138 | 56 and 86 | 25 and 99 | 16 and 25 | 41 and 73 |
| Peer | 83 and 142 | 37 and 51 | 84 and 135 | 15 and 25 | |

The two controls for writes differ by 19 ms, for a reason that was not investigated, so the excess over the control flatters Cellshift.

## 32 at once

`bench/move simultaneous`. Coalescing the pauses' catalog checks was my first guess, but every step was slow, the authority's commit included: the machine was saturated by the
other 31 jobs' gates, reverse jobs and audits. One run each on an 8-core virtual machine that also ran both cells, the controllers and the clients. The first has a higher load and the throttle.

| Change | Median pause, ms | Maximum | Longest read, median of the batches, ms |
|---|---|---|---|
| None (1,000 writes/s) | 324 | 1,153 | |
| One cutover at a time per mover and target (300 writes/s) | 122 | 443 | 8,637 |
| Also: rounds continue in the queue, and the routers' warm-up skips a backend that has the statements | 83 | 281 | 1,161 |

On 12 reserved cores of the shared machine, at 1,000 writes/s, with four batches of 32 and one run each: the median pause fell from 131 to 24 ms and the maximum from 315 to 179.
126 of 128 pauses were below 100 ms. A batch takes 7.2 s instead of 3.7. The second run also has other changes that landed meanwhile.

Each tenant's warm-up had taken every idle backend of the target for each new statement. The 32 tenants share the benchmark's connections, so a client's stall there is the sum of several tenants' pauses.

## 4,000 tables

The checks of the pause, each on its own connection. Fastest and mean execution in `pg_stat_statements`, on a shared machine:

| Check | ms |
|---|---|
| Sequence positions | 29 and 56; about 300 on a new connection. Locking 4,000 sequences by OID alone takes 27. |
| Definitions | 20 and 29 |
| Catalog, objects | 9 and 19 |
| Catalog, details, on a new connection or after an ANALYZE | 65 and 108 |

The pause was 199 ms, because the connections had been warmed before a slow gate, and because the warming check that ran beside the attempt made the pause open another.
Running all checks as the last step of the preparation gave 43, 78 and 52 ms, for an idle tenant. Comparing only the sequences' shares would take 1 ms, but would miss a `setval`; not built.
Under the load of `bench/move wide`, four cutovers in one run paused for 56 to 78 ms, of which the drain took 44 to 55. The longest write was 133 ms in the median and 159 at most; its control was 16.
An ANALYZE between the preparation and the pause still costs the details.

## The first reference to an older shared row

Counted with the lockstep: 20 round trips of the mover instead of 6. One requests the assignment, one awaits the transfers' commits, nine assign and check the row, and three are a second round.
Two changes together gave 19: the assignment starts while the transfers commit, and its second stage no longer asks whether a request is left. With every statement that does not depend on
a result pipelined, about 13 would remain, since the assignment must commit before the lock holders are listed, and be logged before the next marker. Only a request from the
trigger, processed on the server before the marker (shared-rows.md), could reach 6. It was not built.
