# Independent check: an hour on separate machines

Do the promises hold for an hour with many routers on separate machines, under real partitions, power losses and switchovers?
One machine cannot answer that. A killed process keeps its page cache there, and loopback loses no packet.
The earlier hour-long runs had no standbys, and the earlier runs on separate machines had no migrations.

They held: 7,160,205 operations and 375 committed cutovers had no violation. The check found one bug in `cellshift migrate`, which is fixed, and two open causes of delay.
A model that had written none of the product wrote the client and the checker, without the project's code. They are not in the repository.

## The promises and their checks

| Promise | Check | Result |
|---|---|---|
| An acknowledged write is present exactly once | Each write stores its ID, without a unique index. The stored IDs determine every other row, which is then compared. | Held for 2,772,243 writes |
| A refused write was not applied | No stored ID belongs to a request with a SQLSTATE that the documents call a refusal. | Held; 1,501 writes with an unknown outcome were applied once |
| At most one cell accepts writes | Each response names its cell. Between moves that must be the owner, and no write of the source starts after one of the target has ended. | Held; the cells refused 314,954 writes of stale connections with `40001` |
| No read is stale | No response has a lower version of an account than one that ended before it began, of any client. Its digest is a state of the final history. | Held for 3,701,855 reads; standbys gave 344,715 answers |
| A write waits at most 5 s | Only whole transactions were timed. | At most 1.2 s in the minutes without faults; not checked during faults |
| A failed move leaves the tenant on the source | The check of the owner, after 62 aborted and 3 failed moves | Held |
| A cutover follows verification | 31 copies got an unlogged change at `ready`, followed by `move verify` and a cutover. | All 31 rows were right at the end; [see below](#smaller-observations) |
| A restarted mover resumes | The large move's count of copied chunks | It continued after each fault |
| IDs are unique and keep increasing | 41 sequences, and one `tenant` sequence for each tenant | Held |
| Session state follows its client or ends the session | Each response has the client's settings. Seven clients confirm their advisory locks, some of them from dynamic SQL. | Held |
| A guarded role needs a tenant | Two clients read without one. | No read succeeded |
| A purge deletes only the old copy | The tenants and orphans of each cell, and the rows of 12 residents | Held for 178 purges; no audit failed |
| An empty target keeps the indexes of foreign keys | Its indexes, every 300 ms, and `amcheck` on all cells at the end | All 20 stayed, while 8 others were deferred 22 times; the cells' 150 indexes are equal and valid |

To test the checker, one stored write was deleted and one was duplicated. In the history, one read got an old version, and two writes got the wrong cell. It reported exactly those five.

## The run

Commit adb07308, PostgreSQL 18.6, 24 virtual machines with 58 cores. Each of three cells had a primary and one synchronous standby. There were three controllers,
two movers with `--chunk-size 2MiB`, 24 routers with `--pool-size 3` on twelve machines, and one machine for all clients. The round trip was at least 1 ms.

About 200 clients ran for 73 minutes, with about 1,500 requests a second, 40% of them writes. Accounts followed a Zipf distribution, and the largest of 19 tenants got 40% of the routed requests.
Routed clients named their tenant in four ways, with both protocols. Direct clients kept a connection to each cell, with `check_owner` or without any check.

- **One throttled move** of 2,289,376 rows (577 MiB), with `--max-rate 280kB`, took 55 min 56 s. It cut over at the third attempt, with a pause of 227 ms, and 721 ms in all. Its audit passed.
- **Six other tenants** moved, reverted, aborted and purged continually. The median pause of all committed cutovers was 134 ms, and the longest 813 ms.
- **57 migrations** ran, one a minute: new and dropped columns, new tables, concurrent indexes, backfills and rewrites. Some ran under `cellshift migrate`, and the others on one cell after another.
- A bulk job made 7,160 updates of 1,000 rows. Neighbours ran 414 `TRUNCATE`s, 10 s apart on each of two cells. After the first five minutes, they paused for 90 s after every two minutes.

| Fault | Count |
|---|---|
| Power losses, one of them of all servers | 27 |
| Failovers after one of those, with `pg_rewind` | 3, one of each cell |
| Switchovers | 5, at least one of each cell |
| Partitions, two of them one-way | 22 |
| Kills; pauses; periods of delay and packet loss | 3; 9; 3 |
| Suspensions of the movers, the controllers or routers that were aimed at a cutover, often just before another fault | 32, of which 21 hit one |

A coordinator that was cut off from a cell was replaced after 4 s. The large move ran on the other mover at the next sample, 12 s after its own was cut off.

One switchover was the harness's mistake. It promoted the standby while the primary was still shutting down, so the old primary could not follow. That cell committed nothing for five and a half minutes,
until `pg_rewind` was run. It caused most of the unknown outcomes, and no violation.

## Findings

1. **`cellshift migrate` let the moves run during its migration.** It happened in one of the first four runs on an overloaded machine, and [is fixed](bugs/duplicate-begin-migration.md).
   A proxy then forced three transmissions of the other commands for moves, tenants and cells. All had the right effect, but `cell remove` exited 1 although it had removed the cell.
2. **A neighbour's `TRUNCATE` restarts a purge or an abort**, even if the tenant has no row in that table. Each try was cancelled in its vacuum, or in the wait of up to 10 s for old snapshots.
   With one every 10 s, six purges stayed unfinished for up to 4 min 40 s. All ended 12 s after the last `TRUNCATE`. An abort took 227 s. The tenants were served throughout.
3. **A neighbour's cascaded deletion aborts a cutover attempt**, as it did in 42 of the 471 attempts. The seal reports `the target has the log up to LSN`.
   `pg_waldump` of one case showed a deletion that had cascaded to a table with a `parent` rule, whose keys the fence logs for every moving tenant. It had committed just before the freeze.
   A commit is invisible while it waits for the synchronous standby, so the final round cannot include it. The refusal is safe.

The third was then provoked with `pgbench`, in three cutovers at each rate. The highest rate overloaded the cell.

| Cascaded deletions a second | Attempts | Seconds to the cutover |
|---|---|---|
| 50 | 1, 1, 1 | 2, 1, 2 |
| 500 | 1, 4, 3 | 1, 7, 6 |
| 2,000 requested, 440 to 1,400 reached | 2, over 6, 1 | 5, over 30, 4 |

## Smaller observations

- `move verify` exited 0 after two of the 31 planted changes. In one case the mover had found the difference, and lost power before its report.
  In the other, the bulk job had probably made a round copy the row again, but the harness had not recorded the table.
- 19 attempts were aborted because a sequence of the target was behind the source's. Tenants were moving in both directions at once, which is the likely cause.
- A backfill of one small table under `cellshift migrate` restarted the verification of all of the large move's chunks.
- A backfill during a purge preserves every remaining row that the owner has changed since, so the cells ended with 3,879 versions of accounts in `copy_audit_difference`. Each was an earlier state of the owner's history.
- `--max-rate` also limits the purge, and the status did not say so. The large purge deleted 400,000 rows in 14 minutes, and the rest in 51 s without the limit.
- The three failed moves had started while a migration had reached only one cell, so preflight refused them.

## Not tested

- The later change to the throttle's allowance for page reads (3a15aa3b). All data fitted in memory, so the pacing of disk reads was not exercised.
- Global, shared and reference tables, partitions, remaps, sign-ups, restores, upgrades, TLS, and PostgreSQL 15 to 17.
- Asynchronous standbys, a deposed primary that keeps accepting writes, Patroni, full disks and clock skew.
- The brief's 200 routers and 2,000 writes a second. No move needed a higher limit for its pauses, and back-pressure was not observed.
- A fault during the large move's own cutover.
