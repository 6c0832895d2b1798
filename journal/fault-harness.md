# The fault harness

The promises must hold while anything is killed, paused or cut off. `test/faults` follows etcd's robustness tests:
traffic, faults, model and report. docs/testing.md describes it and has the figures.

## How faults are made

| Fault | Chosen | Not chosen |
|---|---|---|
| Partition | A TCP proxy on every advertised port, which holds bytes and delivers them late | Network namespaces, which need root |
| Who is connecting? | The socket's inode from netlink, matched with the nodes' descriptors. All roles share a cell's DSN, so a port per client is impossible. | `/proc/net/tcp`: with 200 routers new connections timed out. |
| Full disk | A tmpfs per process in a private mount namespace, remounted at its present usage | `RLIMIT_FSIZE`, which gives EFBIG instead of ENOSPC |
| Position | A failpoint sleeps for 200 ms while the test injects, so any fault combines with any step | A failpoint action per fault |
| Clock | A preloaded library in PostgreSQL ([not libfaketime](#libfaketime-corrupts-the-heap)) | Go reads the clock through the vDSO, so it cannot be faked that way |

The proxy's kernel answers TCP keepalives, so a partition looks like a hung host. That is harsher than a dead one.
The proxy also once ran out of descriptors, because 100 cut-off routers kept reconnecting; blocked attempts now time out.

## Can it fail?

Three guards were removed from commit c79007e, one at a time.

| Removed | Test | Result |
|---|---|---|
| The final round of the cutover | Random faults, 6 steps | 16 lost writes, 45 stale reads |
| The target's timeline in the verification signature | Target failover | 169 lost writes, 15 stale reads |
| The router's read guard | Stale routes | **Passed** at first; 103 stale reads after the change below |

The stale route test was blind. A refused write corrected each stale router within milliseconds, and reverse
replication kept the old copy current. It now has cut-off routers that only read, and moves without reverse replication.

## What it found

1. **A mover could stand in for a synchronous standby.** With `synchronous_standby_names = 'ANY 1 (*)'`, PostgreSQL
   counts the log reader, so commits were acknowledged while the only standby was down. No history showed it: a
   server log line did. The first regression test passed on the broken code, because the tenant's own unapplied changes held
   the acknowledged position back; it fails with an idle tenant. The reader now acknowledges only what real standbys hold,
   and preflight refuses a wildcard in the priority form. The local cluster used that wildcard too, so the random runs
   below had a weaker "kill the synchronous standby" than intended.
2. **Opening the change log hung forever** after a failover from a host that never answers again. `cell.RunOnPrimary` now watches it.
3. **Each new connection waited 3 s** for that host. The last known primary is now tried first. Four clusters with two such
   steps each took 62 to 167 s before and 62 to 81 s after (one run each, on an overloaded machine).
4. **A mover suspended in `purge.ClearRecords`** held row locks for which its successor waited forever. Thirty suspensions
   at random times did not reproduce it; a failpoint did. The server now ends that transaction after 2 s.
5. **The router's warm-up raised an error on purpose**: 90,000 log entries in 17 moves with 200 routers.
6. **Reserved ports were taken by outgoing connections.** `freeport` assumed that ephemeral ports start at 32768. On hosts where
   they start at 16384, a standby could not start and a killed router could not restart. It now reads the host's range.

## One expectation was wrong

The test expected a move to finish while a router stayed suspended. A move waits for open application transactions and
names the pid, by design. The first replacement set `idle_in_transaction_session_timeout` to 20 s, but one transaction
outlived it by minutes; probably it was inside a pipeline, where that timer does not run. The test now terminates such
transactions, as an operator would.

## Runs

Each binary was built from the named commit plus uncommitted work, and all precede fix 1.

| Commit | Test | Result |
|---|---|---|
| 645b293 | Random, seed 1, 160 steps | Passed; 1,392,864 operations |
| Before 7406828 | Random, seed 2 | Stopped after about 90 steps: finding 2 and the suspended router |
| 7406828 | Random, seed 2, 500 steps | Stopped at 470 steps to free the machine. No step had failed. One cluster had finished, and its history of 125 steps passed. |
| 55e0199 | Random, seed 3, 200 steps | Two clusters passed (100 steps, 872,009 operations). Two stalled: finding 4 and the suspended router. |
| 28a0b74 | Each cutover step, 96 cutovers | Passed; longest write wait 1,216 ms |
| dbbdd60 | Stale routes, 200 routers | Passed, after two runs that failed on the proxy's own limits |
| 99f4be8 | WAL budget | Passed |

The later runs used committed code, on four idle 8-core virtual machines with two clusters each
(`-cutovers=130 -clusters=2`). Odd seeds ran on PostgreSQL 18 and even seeds on 15. A machine needs 8 to 20 minutes.

| Commit | Seeds | Result |
|---|---|---|
| 466607f | 11 to 14 | Six clusters passed (390 steps, 3,122,163 operations). One each of seeds 11 and 14 failed on finding 6. |
| 30b2767, which fixes that | 11, 14, 22, 23 | Passed: 520 steps, 686 faults of all 41 kinds, 580 cutovers, 4,510,562 operations |
| 0d0a34c | 31 to 34 | Passed: 520 steps, 579 cutovers, 4,988,013 operations |
| f96b79b | 41 to 44 | Passed: 520 steps, 583 cutovers, 4,746,808 operations |
| 2a46596 | 52 to 54, with `-cutovers=70` | Passed: 210 steps, 245 cutovers, 1,530,545 operations |
| 01b16a3 | 51 to 56, with `-cutovers=88` | Passed: 528 steps, 600 cutovers, 3,674,964 operations |
| 13110b3 | 61 to 66, with `-cutovers=88` and libfaketime | Passed: 528 steps, 692 faults of all 41 kinds, 595 cutovers, 5,867,522 operations. The WAL budget test passed too. |

## 200 routers on few cores

The stale route test had passed on 32 cores (dbbdd60). With 13110b3 it failed on 8, before its first move: no controller answered for 10 s.
The other runs below were made to find the cause. Only the last reached the history check.

| Commit | Cores | Routers | Result | Cores that the routers used |
|---|---|---|---|---|
| 13110b3 | 8 | 200 | Failed as above | |
| 13110b3 | 8 | 200 | Stopped; no cutover after 90 s | 4.3 |
| c815d45 | 8 | 200 | Stopped; 2 cutovers after 105 s | 2.4 |
| 13110b3 | 12 | 200 | Stopped; no cutover after 178 s | 6.1 |
| c815d45 | 12 | 200 | Stopped; 15 cutovers after 75 s | 3.2 |
| 13110b3 | 8 | 48 | Passed: 21 cutovers, 544,821 operations | |

- **The harness needs spare cores.** During a partition, each new connection to a controller waits for the proxy's scan of all descriptors. On 8 saturated
  cores a scan took 0.1 to 0.9 s, and a client's probe times out after 150 ms. That is the probable cause of the first failure, which did not recur.
- **The event loop raised a lightly loaded router's CPU time.** The move on 12 cores stayed `ready`, and reported that rounds took 460 to 660 ms against a limit of 250.
  In a profile, the Go runtime's `sysmon` thread had 39% of the samples of all Cellshift processes. It keeps polling while a worker blocks in `epoll_wait`.
  In alternating runs, 48 routers used 0.90, 0.98 and 0.87 cores with c815d45, and 2.35, 2.21 and 2.34 with 13110b3.
  A trial build that waits for the epoll descriptor in the runtime's poller used 1.04, 1.00 and 1.02.

Commit ca14e63 has that change, and passed with 200 routers on 32 cores in 33 s.

## Three faults that 5,000 steps had missed

Commit 0e62bd1 passed every run above, and yet lost rows in two ways and refused neighbours. Each had a gap in the harness.

| Fault at 0e62bd1 | Gap | Addition | Result on a failpoints build of 0e62bd1 |
|---|---|---|---|
| Claims refuse a neighbour's inserts | Nobody inserted parent rows, and the checker accepted any error | `ParentChurn`; an error needs an outage | 10 neighbour errors in 6 steps, and 9 in 4 |
| An old generation detaches its successor's backlog | A second mover always took the job; the cutover followed at once | A single mover, a delayed round, a late cutover, an idle period | 519 lost writes in 4 steps |
| A restored target stays verified | Only controllers got old disks | A snapshot of the suspended primary, restored later | 76 lost writes in `TestCopyThatIsRestoredFromAnOldDiskLosesNoWrite` |

The first two rows are from `-run Random/cluster-1 -long -clusters 2 -operations 'some time' -faults delayed`, with `-cutovers` 12 and 8,
before the workload had shared rows, whose declarations 0e62bd1 cannot parse.

- **A wrong guess:** a single mover, the delayed round and a late cutover would be enough. Those 6 steps lost nothing. The reader dropped a
  detached backlog only when it was empty, and constant traffic never let that happen. The steps now pause the tenant for 1.5 s.
- A move of a few seconds did not show the claims' fault either: the neighbours' IDs have to reach those that the tenant has deleted.
- The delays are armed from outside, one at a time, with the existing `sleep` action. A failpoint action with a probability would be
  simpler, but could not have been tried on the old binary. The injector reads each node's list of reached failpoints, so it covers new ones.
- A restore of the *owner's* disk loses acknowledged writes with or without a move, so it is not drawn.
- `ParentChurn` is off in the benchmarks, whose mix must equal that of earlier figures.

With these additions and shared rows, on one overloaded machine (load average 50 to 120), after the round ledger and the copy audit had been added:

| Flags after `-run Random -long -clusters 2` | PostgreSQL | Result |
|---|---|---|
| `-cutovers 50 -seed 102` | 18 | Passed: 59 cutovers, 1,138,689 operations, 327 neighbours' errors, all during an outage |
| `-cutovers 40 -seed 103` | 15 | Passed: 45 cutovers, 721,107 operations, 116 such errors |

Before the ledger, seed 101 had 3,210 lost writes on one of its two clusters, in a run with restores.

## Long runs with the stronger faults

`-run Random -long -clusters 2`, one seed per 8-core virtual machine; PostgreSQL 18 for odd seeds and 15 for even ones.

| Commit | Seeds, steps each | Result |
|---|---|---|
| 2d5c8ed | 100 to 105, 84 | **Seed 100 failed on both clusters.** The other five passed, with 489 cutovers. |
| 5127703 | The same | Passed: 606 cutovers |
| 6f85c9e | 201 to 205, 60 | Passed: 360 cutovers |
| fb02c30 | 314 to 325, 44 | Passed: 619 cutovers, 9,831,232 operations. Steal time 0.3% to 6.0%. |
| 8e7c94a | 414 to 425, 40 | Passed: 570 cutovers, 8,560,477 operations |

The two failures were faults of the product:

- **A neighbour got 23503.** Each try of a job refreshed every copied `immutable` row by DELETE and COPY. A resident's foreign key check waited for the
  deleted version, and could not see the new one. Such rows are now updated in place, and only if they differ. The check of neighbours' errors found this.
- **A move never got a replication origin.** After a failover with a standby that did not answer, the limit fell to 10, and the inherited
  origins already exceeded it. Each session dropped only its own. It now drops the idle ones first.

These runs did not find the write that an importing cell accepted for a row whose parent had not arrived; a test with direct writers did.

## libfaketime corrupts the heap

Seed 205 ended with a backend's `malloc assertion failure in sysmalloc`, in a mover's DELETE, and the cell restarted. That looked like a
PostgreSQL bug that a mover could trigger. But PostgreSQL reads the clock in its SIGALRM handler, and libfaketime then reopens its
offset file, which calls `malloc` inside an interrupted `malloc`. A stock server without Cellshift, with `FAKETIME_NO_CACHE=1`,
`client_connection_check_interval=1ms` and a query that allocates much, crashed within 15 s ("corrupted double-linked list"). With a
library that reads the offset from a mapped file, it did not. The fault tests now preload that library. A jump reaches all of a server's
processes at once, as a real one does, and no longer over two seconds.

## Runs with long writers and the pipelined cutover

`-run Random -long -clusters=2` on PostgreSQL 18, one 8-core virtual machine for each seed. Steal time was 0.3 to 3.4%.

| Code | Seeds | `-cutovers` | Result |
|---|---|---|---|
| 3a10ea3 or a few minutes later | 100 to 102, 105, 106, 110 to 112 | 24 | Passed |
| Before the clock library was replaced | 201, 205 to 207, 210 | 30 | 205 failed, as above; the others passed |
| 1d17777 | 300 to 302, 305, 306, 310 | 40 | Passed |
| About d07485b | 415, 416 | 40 | Passed |
| f475c6d | 501, 503, 506, 507, 512, 515 to 517 | 64 | Passed: 512 steps, 611 cutovers, 12,630,050 operations |

Repeating the ordinary suite on other machines found three rare failures, none of which a longer timeout would have cured:

| Test | Cause | Fix |
|---|---|---|
| `TestAssignmentsSurviveAMoverFault` | The mover reached a failpoint and stopped itself before it had answered the request that armed it. | The answer is sent under the failpoints' lock. |
| `TestRandomSessionsEqualDirectConnections` | Its simulated mover did not wait for writers that preceded the export. | It waits, as the real one does. |
| `TestDriversAcrossCutovers/psql` | A `COPY FROM` fires its triggers after its last row, so the freeze did not see it, and it got 40001. The 5 ms of grace had hidden that for short ones. | A routed COPY takes the tenant's lock at its start. |

## After key zones and the chunks' checks of references

8e1ab8a, PostgreSQL 18, seeds 300 to 307 with `-cutovers=64 -clusters=2`, each on its own machine with 8 cores, in 14 to 18 minutes. All 512 steps finished: 592 cutovers and 13,014,449 operations, with no violation.

Seed 305 failed all the same. The leader's disk was full when etcd wrote its snapshot at index 10,001, and etcd answers that with a panic. The harness restarted the controller, and the remaining steps and the history passed.
A crash on a full disk is safe, but the harness reports every panic. Neither etcd nor that rule was changed, and the seed was not repeated.

## A neighbour's 23503 during a purge

`TestCopyThatIsRestoredFromAnOldDiskLosesNoWrite` failed once: a neighbour chose the newest `immutable` row, which reverse replication had copied, and the purge deleted it before the foreign key's check.
A purge now keeps such rows, as it always kept the former owner's own. An abort still deletes its unreferenced copies, so that the target is as before, and has the same window of one statement.

## Without the operator

The harness terminates every transaction of a suspended router after 5 s. Without that, one of two clusters stalled in preflight, behind that router's transaction on the target:
a move waits an hour for a transaction that may be a neighbour's, and prints the remedy. So the harness still follows that remedy. `suspended-router-blocks-cutover.sh` tests that the mover cancels the tenant's own writers.
