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
