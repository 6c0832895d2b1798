# Separate machines

On loopback a round trip is free, a killed process keeps the page cache, and all roles share the same cores. Three
questions therefore need separate machines: does a power loss lose anything, what does a round trip add to the stall,
and does throughput grow with the fleet? `bench/remote` ran the clients, the moves and the history check in each case.

The machines were AMD EPYC virtual machines with 4 GiB per core and PostgreSQL 18.6, with `fsync` on and no standbys or TLS.
Their traffic passed through user-space tunnels that use the machines' own cores. Equal machines differed in speed by up to
1.7 times, so compare figures only within a table.

## Power loss and partitions

Ten machines, 20 ms between every pair: three controllers (1 core), two movers and two routers (2), two cells (4) and the
clients (2). A power loss kills a machine's processes without closing their connections, and drops its unsynced writes.

```sh
remote run -writes 200 -reads 300 -neighbour-writes 50 -connections 32 -moves 10000 -purge-every 5 -interval 500ms
```

| Run | Commit | Faults | Moves | Attempts that a controller finished | Operations | Violations |
|---|---|---|---|---|---|---|
| Random times, 36 minutes | 466607f | 43 power losses, 32 partitions | 128 | 2 | 1,304,533 | 0 |
| During cutovers, 9 minutes | 30b2767 | 23 | 25 | 18, of which 4 had committed | 313,452 | 0 |
| During cutovers, 5 minutes | f96b79b | 10 | 16 | 7, of which 1 had committed | 171,011 | 0 |
| Control: `synchronous_commit = off`, no move | 30b2767 | 1 power loss of both cells | 0 | | | 54 lost writes, 22 stale reads, 6 unexplained states |

- The random power losses hit cells 12 times (both at once 5), controllers 7 (all at once 3), movers 18 (both 7) and a router 6.
  22 partitions were one-way. The partitions lasted 5 to 25 s, and gave the tenant's clients no error. 17 of the 36 minutes had no fault.
- **Random times were a weak test.** A cutover is 0.4 s of a 10 s move, and 75 faults interrupted about two. The later runs
  (`-tables 8 -rows 30000 -purge-every 7`) waited for `move wait --phase cutover`, mostly for up to 350 ms more, and then cut the power of a role or of
  all roles, or started a partition, or both.
- The control shows that the power loss does drop data and that the checker sees it.
- No move failed. The longest took 104 s, because fault after fault aborted its attempts.
- Without any fault, the first attempt's lock timeout of 60 ms is often too short here, since a client's transaction takes 160 ms.
  21 of the first run's 150 attempts timed out at the freeze. Each one stalls writes for about 200 ms.

### Faults at each step of the pipelined cutover

The runs above predate the concurrent seal, the void and the rollback, the cached read guard and the cell's own role. A checker that wrote none of
them repeated the test on ten machines of the same sizes, without added delay, with all data on the disks that lose power.

```sh
remote run -tables 8 -rows 10000 -neighbours 10 -neighbour-rows 10000 -outages -writes 200 -reads 300 \
  -neighbour-writes 50 -connections 16 -moves 10000 -purge-every 5 -interval 700ms    # 4 long writers by default
```

A power loss arrives about 0.5 s after it is requested. By then the WAL writer has flushed, and soon afterwards the controllers take over, so holding the mover alone does not aim it.
Instead, a build with failpoints slept 150 ms at the step. Each machine that was to fail polled that failpoint every 12 ms, and sent SIGSTOP to its server
at the trigger; the power loss followed. The void and the rollback were reached by suspending the controllers at an earlier failpoint. For a partition, the mover was suspended for 0.3 to 0.7 s.
A fault *missed* if its step was not reached within 18 s, and then came at an arbitrary time.

| Commit | Variant | Power losses | Partitions | Missed | Moves | Rolled-back commits | Operations | Violations | Most steal time |
|---|---|---|---|---|---|---|---|---|---|
| 242a481 | | 23 | | 1 | 13 | 5 | 164,845 | 0 | 7% |
| 242a481 | One mover; 1 neighbours' write/s; `wal_writer_delay = 10s`; `synchronous_commit` off except for the application's role | 19 | | 1 | 11 | 6 | 114,349 | 0 | 4% |
| b10849e | | | 13 | 0 | 10 | 3 | 133,249 | 0 | 2% |
| 8cae08a | Direct long writers instead; 5 suspensions of a quorum | | | 3 | 3 | 0 | 82,151 | 0 | 3% |
| f475c6d | 10 neighbours' writes/s; `wal_writer_delay = 10s`; `-purge-every 4` | 23 | 5 | 3 | 28 | 7 | 234,117 | 0 | 7% |
| 75a6c20 | The same with `-purge-every 7` | 12 | 3 | 1 | 19 | 4 | 124,474 | 0 | 12% |
| 242a481 | Control: `synchronous_commit = off` for all roles | 2 | | 0 | 4 | 1 | 28,225 | 11 lost writes, 5 stale reads, 2 unexplained states | not recorded |

- Busy neighbours flush the WAL within milliseconds, which would hide a step that does not wait for its commit. That is the reason for the quiet variants.
- Both cells lost power after every step from the prepare to the completion, with only one of the seal and the drain record sent, and before and after the mover's void, a controller's void and the rollback.
  One cell, the movers, the routers and all controllers each lost it at some of those steps, and all nine servers did six times. Seven partitions were one-way.
- No move failed or stayed stuck. The longest took 41 s, or 53 s with the direct long writers.
- Not covered: standbys, and a power loss during a purge, whose one try missed.

The outage is the longest time between two acknowledged short writes of the tenant. It includes the failpoint's 150 ms.

| Quorum lost during an attempt | Outage, s |
|---|---|
| All controllers lose power after the prepare, the seal or the recorded commit | 1.25; 0.72, 1.40; 1.30, 1.26 |
| The mover and two controllers lose power after the seal | 1.46 |
| Each controller and the mover are cut off from each other after the seal | 1.45, 1.55 |
| The controllers are cut off from everything, or their answers are lost; includes 0.5 s of suspension | 1.84, 1.81; 1.82, 1.85 |
| **The mover and two controllers are suspended after the seal of a long freeze** | **3.97, 3.96** (reads: 3.2, 3.3) |
| All controllers are suspended for 4 s, and the mover loses power between its void and the unseal | 4.23, until the quorum returned |

- **The goal of 2 s is missed in a long freeze whose mover fails too.** The remaining controller waits for the attempt's pause timeout, which is then all of `max-pause` (3.5 s),
  and 0.4 s more, even if the source was sealed early. The documents now state that bound. Starting the timer when a controller sees the seal might shorten it, and was not tried.
- A router has no timeout for a request to a silent cell. In two partitions that separated the cells, each with one router, the tenant's writers waited until their own timeout of 10 s.
  In the second, a controller had activated the target after 1 s. The router on that side had earlier got the target's refusal with its hint of the source, which it could no longer reach.
- After a cell's power loss, writes often resumed only after 5 s, which is the routers' TCP keepalive delay, although the cell was back sooner.
  Once the next move waited 14 s for the mover's previous job to end. After a power loss of the routers, the clients waited for their own 10 s.

## Throughput against the number of cell pairs

Commit 466607f. Each cell and each mover had its own 4-core machine, and one more had the controller, the router and the clients.
Each pair moved one tenant of 4 million rows (1,575 MB of `COPY` data, three unique indexes per table) into an empty, newly created cell.

```sh
remote run -rows 4000000 -neighbours 2 -neighbour-rows 1000 -writes 200 -reads 200 -neighbour-writes 20 -moves 1 -unthrottled
```

The rate is all bytes divided by the time of the slowest move, from its start to its verified flip. The runs alternated, and every check passed.

| Pairs and movers | MB/s in three runs | Median against one pair | Seconds of each move |
|---|---|---|---|
| 1 | 68, 56, 56 | 1 | 23 to 28 |
| 2 | 98, 97, 99 | 1.7 | 30 to 33 |
| 4 | 179, 198, 207 | 3.5 | 18 to 35 |

The scheduler gave each mover one job. The third pair was the fastest in every run (18 to 23 s) and the second the slowest
(30 to 35 s), which is the machines' own difference. The first pair took 26 to 33 s beside others and 23 to 28 s alone;
the cause of that was not examined.

## The stall with a real round trip

Ten machines: two cells with 8 cores, and with 4 cores three controllers, two movers, two routers and the clients. The tenant has
100,000 rows in 40 tables. The round trip is that of an empty `SELECT` from a mover to each cell, and applies between all machines.

```sh
remote run -writes 500 -reads 1000 -neighbour-writes 200 -moves 30 -interval 2s -connections 16    # 32 at 8 ms, 80 at 23 ms
```

A stall is the longest latency within 1 s of a flip, so it includes a request's own two or more round trips. Figures are
median / maximum of 30 cutovers, in ms. No client got an error, and no history had a violation.

| Round trip | Commit | Write stall | Read stall | Pause | Ordinary write, read (median) | Aborted attempts |
|---|---|---|---|---|---|---|
| 2.9 to 3.8 | 30b2767 | 91 / 166 | 30 / 45 | 66 / 98 | 9.4, 6.2 | 0 |
| 3.8 | 0d0a34c | 83 / 118 | 27 / 36 | 61 / 77 | 8.2, 5.3 | 0 |
| 2.8 to 3.2 | f96b79b | 84 / 168 | 28 / 77 | 60 / 87 | 10.2, 6.8 | 0 |
| 2.6 to 3.5 | 87a5458 | 87 / 142 | 29 / 47 | 62 / 97 | 9.2, 6.3 | 0 |
| 7.3 to 8.7 | 87a5458 | 218 / 340 | 63 / 116 | 136 / 201 | 21, 17 | 3 |
| 22 to 23 | f96b79b | 673 / 863 | 186 / 274 | 440 / 543 | 50, 45 | 1 |

| Median step, ms | Prepare | Freeze | Drain | Seal | Commit | Activate |
|---|---|---|---|---|---|---|
| 3 ms, 87a5458 | 10 | 9 | 28 | 7 | 10 | 6 |
| 8 ms | 16 | 27 | 62 | 16 | 16 | 11 |
| 23 ms | 43 | 121 | 178 | 43 | 43 | 30 |

- **Round trips dominate.** The pause is 17 to 20 of them, the write stall about 28 and the read stall about 8. The drain alone is 8.
  The freeze grows faster than the round trip, because it waits for the clients' transactions, which slow down too.
- The goals of 50 ms for writes and 20 ms for reads are missed at 3 ms, the least round trip available here.
- Planning the cutover's statements before the pause (between 30b2767 and 0d0a34c) took 4 to 8 ms off the median write stall, from one run of the older code.
- A first try with 4-core cells, 2,000 writes/s, 4,000 reads/s and 1,000 neighbours' writes/s saturated the owning cell from the start, and was discarded.
  With the load above, those cells gave 79 / 126 and 29 / 70 at 1.7 ms (30b2767).

### After the pause was shortened

The same command on ten other machines, with a new installation for each run, and `--pool-size 200`. The first six runs alternated. The round trip is the mean over both movers
and both cells, sampled under load. No client got an error, and no history had a violation.

| Round trip | Commit | Write stall | Read stall | Pause | In round trips | Freeze, drain, seal, commit, activate | Aborted attempts |
|---|---|---|---|---|---|---|---|
| 2.5 | c815d45 | 98 / 176 | 30 / 46 | 73 / 139 | 29 | 16, 33, 8, 7, 7 | 0 |
| 2.6 | 13110b3 | 82 / 140 | 30 / 50 | 62 / 72 | 24 | 10, 31, 5, 8, 5 | 0 |
| 2.6 | c815d45 | 97 / 135 | 28 / 71 | 64 / 98 | 25 | 9, 31, 8, 8, 6 | 0 |
| 3.0 | 13110b3 | 73 / 96 | 32 / 65 | 56 / 77 | 19 | 9, 23, 4, 14, 4 | 0 |
| 1.9 | c815d45 | 74 / 118 | 26 / 39 | 63 / 82 | 33 | 9, 31, 8, 9, 6 | 0 |
| 3.4 | 13110b3 | 77 / 130 | 27 / 76 | 58 / 80 | 17 | 9, 29, 5, 8, 5 | 0 |
| 12 | 13110b3 | 294 / 482 | 72 / 155 | 200 / 295 | 17 | 42, 100, 12, 21, 13 | 3 |
| 25 | 13110b3, stopped after 15 cutovers | 759 / 1,022 | 178 / 306 | 481 / 671 | 20 | 207, 169, 28, 49, 30 | 0 |

- The median pause is 5 to 11 ms shorter in each pair of runs. The seal now takes one round trip instead of two.
- **At longer round trips the pause is still 17 to 20 of them.** At 25 ms the seal and the drain each save one, but the freeze takes 8 instead of 5.
  The older commit was not run there on these machines, so the cause is unknown.
- The run at 12 ms was configured for 8. Its samples ranged from 9.5 to 14 ms, and a cell and a router had 13% and 16% of steal time.
- Each router used 0.21 to 0.27 cores with c815d45, and 0.30 to 0.44 with 13110b3; [the cause](fault-harness.md#200-routers-on-few-cores) is the event loop's blocking wait.

## The decode rate

The same machines, commit 87a5458. With the move `ready` and both movers stopped, `pgbench` on the source committed 1,024,000
single-row updates (570 MB of WAL), 15% of them on 250,000 uniformly chosen rows of the tenant. Times start when the restarted mover
has acquired the slot. "Applied" is when the target shows the last write; the table's hashes on both cells were
found equal at most 2.1 s later.

| Round trip | Decoded, s | Transactions/s | Applied, s | Transactions/s |
|---|---|---|---|---|
| 3 ms, three runs | 8.5, 5.7, 6.2 | 121,000, 181,000, 164,000 | 9.0, 6.3, 6.6 | 113,000, 161,000, 154,000 |
| 23 ms, one run | 6.3 | 164,000 | 7.8 | 132,000 |

With the mover running, `pgbench` saturated the source before the mover fell behind. The lag that `move status` reported over 30 s was
48 ms (median; at most 189) at 10,700 transactions/s and 3 ms, and 236 ms (at most 361) at 18,800 transactions/s and 23 ms.
A full verification and a cutover followed, with no difference.

## 200 routers on 200 machines

207 machines, at least 2 ms apart: two cells and the clients with 8 cores, a mover with 4, three controllers with 2, and a router on each of 200 with 1. The cells had
`max_connections` 600, `shared_buffers` 8 GB, `max_wal_size` 4 GB and `wal_init_zero = off`. Every router had a writer and a reader of the tenant, and a writer of each cell's neighbours.
A client whose connection fails takes the next router. The faults lasted until the end of the run. Both runs predate the steady throttle.

```sh
remote run -tables 400 -neighbours 200 -neighbour-writes 200 -connections 200 -outages \
  -rows 2000000 -neighbour-rows 400000 -writes 1000 -reads 3000 -moves 1 -control 15s    # run 1
  -rows 1000000 -neighbour-rows 200000 -writes 500 -reads 1500 -moves 3                  # run 2
```

| | Run 1, 02152af | Run 2, ad936e1 |
|---|---|---|
| 25 routers lose power | During the copy | When the move was ready |
| 25 others are cut off, during the copy, from | All other roles | The controllers |
| First move, s | 124 | 99 |
| Request to flip, s | 41 | 25, 35, 15 |
| Aborted attempts | 2 | 0 |
| Pause, ms | 3,093 | 201, 95, 69 |
| Longest write, ms | 17,629 | 843, 259, 241 |
| Longest read, ms | 5,313 | 752, 224, 243 |
| Longest backlog after a flip, ms | 21,762 | 406 |
| Longest write of the source's and the target's control, ms | 16,729; 10,280 | 77; 101 |
| The source's cores: control, worst second | 6.3, 7.6 | 3.7, 6.8 |
| Most connections: source, target | 492, 483 | 500, 504 |
| The tenant's errors | 226 connection, 16 40001, 1 XX000 | 62 connection |
| Mean steal time of a cell, at most | 6.4% | 5.0% |
| Checked operations; violations | 941,741; 0 | 492,634; 0 |

- **Run 1 was overloaded, and the benchmark did not say so.** Up to 100 writers queued for row locks, while the other 100 kept the schedule. 51 requests had timed out before the move.
  A control now also counts as overloaded if one request takes a second.
- **A router that is cut off from a cell can leave its transaction open.** Nearly three minutes after the partition of run 1, the cells still had 21 sessions of those routers. TCP sends no keepalive while data is
  unacknowledged. One session was in a transaction, which had only read. One that had written would block its rows and every cutover until the kernel gives up. This is not fixed.
- The XX000 was PostgreSQL's `new multixact has more than one updating member`, 24 ms after the first 40001 of the seal. It occurred once, and its cause was not examined.

### Random faults on the link rule and the connection shares

Commit ac130bf, on nine machines: cells with 4 cores and no standbys, three controllers, one mover, two routers and the clients. All data was on the disks that lose power.

```sh
remote run -tables 12 -rows 20000 -neighbours 10 -neighbour-rows 10000 -outages -writes 150 -reads 200 -neighbour-writes 40 \
  -connections 16 -moves 10000 -purge-every 4 -interval 700ms -long-writers 1 -control 5s
```

In seven minutes there were 20 power losses, 6 of them of a cell, and 13 partitions, at random times. All 44 moves finished, and the history of 205,204 operations had no violation.
Every failed request was a lost connection. The longest write took 7.2 s, outages included. Steal time was below 5%.

A first run with the same seed is invalid: the script had not synced `postgresql.conf`, so no cell came back from its power loss.
