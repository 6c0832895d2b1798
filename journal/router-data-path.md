# The router's data path

**Problem.** A proxy that must replay a refused request, keep prepared statements across connections and cells, and
cost no more CPU per query than PgBouncer.

## Structure

| Option | Why not, or why |
|---|---|
| An event loop, like PgBouncer's | Fewest system calls, but TLS, waits and replay become callbacks. Later built with coroutines: see the last section. |
| A goroutine per client and one per backend | Full duplex, but a replay needs both to agree on what was sent and seen. Not built. |
| **One goroutine per client, one request at a time** | A replay is a loop around one function, from a copy of the request and of the transaction's state. A second goroutine runs only for COPY and for writes above 32 KiB. The price is that a pipeline runs one Sync at a time. |

Rows are framed and copied, never decoded, except to rewrite type OIDs for a client that has changed cells.

`BEGIN` is answered locally. That saves a round trip, but the reason was safety: a held `BEGIN` that timed out would
leave a pipelining client's next statements to commit one by one.

Session state is not inferred from SQL. The scanner only says that a statement *may* have changed a setting or created
a pin, and the router then asks the server. That gets rollbacks, savepoints and `ON COMMIT DROP` right for free.

## What failed

- **Execute, then Query, on PostgreSQL 18.** The guard was Bind and Execute with no Sync, followed by the client's
  simple Query. On 15 and 17 the Query commits both. On 18 the Execute opens an implicit block that a one-statement Query
  leaves open, so an acknowledged write was later rolled back. The first fix added Sync after the Query, and was worse:
  the server reported idle *without committing*, and the next statement failed with "unexpected state STARTED".
  The guard of an autocommit Query is now in its text (`EXECUTE guard(...); statement`), on every version.
  The test that compares every response with a direct connection's found both, once it ran on 18.
- **Translating only descriptions.** psycopg selects an array's decoder by the element OID inside the binary value, and
  its test failed once the tenant had moved. Values are now rewritten too.
- **Translating every OID to the first cell's** was rejected on paper: JDBC looks up an unknown OID in `pg_type` of the
  current cell. So only the OIDs that a client has already seen are kept stable.
- The differential fuzzer found that `ROLLBACK TO` failed if the transaction had failed while it had no backend.

## Cost

`go run ./bench/router -protocols extended -cores 1 -binaries ...`, three alternating runs on 32 cores at a load
average of about 150. System calls were counted with `strace -c` and 16 clients, which the load affects less.

| Version | System calls per query | CPU µs per query |
|---|---|---|
| PgBouncer 1.18 | 4.1 | 59, 43, 41 |
| `net.Conn` | 5.5 | 75, 73, 82 |
| + `recvfrom` and `sendto` without the runtime's system call bookkeeping | 5.5 | 61, 44, 60 |
| + sending inside the poller's read callback, which saves the backend's empty first read | 4.7 | 64, 69, 49 |

The floor is four calls: two receives and two sends. The first change gained in all three runs. The second removes 0.8
calls, and its effect on time is below this noise. The client's empty first read remains: the poller forgets earlier
readiness when a read begins, and a client may have sent its next request by then.

In a profile of the last version, 61% of the samples were in the kernel, and no function of the router exceeded 1.1%.
Those runs put the router level with PgBouncer for the simple protocol. That was wrong, as the next section shows.

## On an idle machine

**The benchmark was unfair to PgBouncer.** Its time per query rose from about 50 µs with 64 clients to 114 µs with 192.
Each run includes its logins, and with a plain password in `auth_file`, a SCRAM login is expensive for version 1.18.
With `auth_type = plain` it needs 32 to 36 µs for 64 to 256 clients, and the router needed 45 to 51.

`perf` on one core, simple protocol. The shares are measured; the times apply them to 48 and 34 µs per query.

| | Waking the receiver of a send | Rest of the kernel | User space |
|---|---|---|---|
| Router | 39%, 19 µs | 42%, 20 µs | 18%, 9 µs |
| PgBouncer | 42%, 14 µs | 49%, 17 µs | 9%, 3 µs |

So a router with no user-space time at all would still lose, and tuning its functions cannot meet the target.
Four alternating runs of each variant, 64 clients:

| Variant | CPU µs per query | Kept |
|---|---|---|
| PgBouncer | 35.5, 32.1, 35.4, 33.2 | |
| Unchanged | 51.0, 48.7, 45.4, 51.4 | |
| `runtime.Gosched` before each send, so that sends run back to back | 45.0, 44.7, 41.2, 43.5 | With one processor |
| The client's empty read before the send of the response, not after it | 54.1, 44.4, 45.8, 41.2 | No |
| Both | 53.7, 45.1, 42.3, 47.6 | No |
| No empty read: unsafe with a pipelining client, run as a bound | 49.2, 47.0, 41.4, 46.5 | No |

The yield was repeated in 12 more pairs. It was cheaper in 13 of all 16, by 9% at the median, but the ranges overlap,
and one pair on a busy host was 31% worse. With 2 and 4 processors it gained nothing (73.6, 69.4, 72.7, 74.7 against
75.1, 70.2, 72.5, 75.2 µs with 2). With 32, "both" lost 2% to 9% of throughput in four single runs.

**Scaling.** The first runs stopped at 83,000 queries/s with 8 `pgbench` threads, which also limited direct
connections to 106,000. With 32 threads, prepared statements reach 104,000 to 110,000 (docs/router.md); 256 clients
add nothing. The guess was that Go's single network poller and its thread wake-ups are the limit. A profile with 32
processors does not support it: sends take 60% of the samples, the scheduler 7%, receives 5%, and futexes, `epoll` and
locks about 2% each. At that rate the primary takes 12 cores and the router 7. The limit was not identified.
Several router processes under one load were not tried.

## An event loop with coroutines

These runs are from an 8-core AMD EPYC virtual machine. Consecutive runs of one binary differ by 20% there, so most
variants were compared with one proxy and one `pgbench` each, resumed in rotation for 150 or 300 ms over 10 to 70 s.
Each figure is one such rotation, in thousand queries/s. Ratios repeat within about 5%.

**Placement.** The kernel often runs a woken backend on the sender's core, so "one core" was 83% of a core for PgBouncer
and 70% for the router, whose guard makes backends run longer. The benchmark now reserves cores for the proxy. That
alone took the goroutine version from 74% to about 88% of PgBouncer.

**Limit.** On a reserved core PgBouncer spends 87% of its time in `send`, 45% in waking the receiver's idle core, and
4.5% in user space. The router had 15% in user space. It can make that up only by waking fewer cores.

| One core, simple protocol, 64 clients | |
|---|---|
| PgBouncer | 22.2 |
| Goroutines | 20.8 |
| Sessions as `iter.Pull` coroutines of an epoll loop: no empty read | 20.0 |
| + sends deferred to the end of the iteration, in arrival order | 21.7 |
| + clients first, then servers | 21.2 |
| **+ servers first, then clients** | 23.9 |

The guess that the fifth system call and the Go scheduler were the cost was wrong: the loop alone gains nothing. The
order does, and wake-ups fall from 41% to 33% of the samples. Presumably the backends keep the cores awake for the
clients. Later rotations put this order at 95% to 104% of PgBouncer. These gained nothing: polling between the two
groups, strict priority for either, interleaving them, 16 to 48 events per poll instead of 128, a 100 µs scheduler
slice, removing two map lookups, and a guard that returns no row. io_uring was not tried: system call entry is about 3%.

| Several cores, prepared statements | 4 reserved cores | 8 shared cores |
|---|---|---|
| A loop and an epoll instance per core (commit fc51b1f) | 40.1 against 44.1 for goroutines | 30.8 against 33.4 |
| One epoll instance; a second worker starts for a batch of 8 | | 25.7 against 36.5 |
| One queue of single jobs; another worker starts at a backlog of 4 | 39.6 against 43.0 | 50.1 against 53.3 |
| + immediate sends while a worker is idle | 40.0 | 51.2 |
| + one worker polls for 60 µs before it blocks | 41.3 | 52.1 |
| **+ another worker starts at any backlog** | 44.3 | 54.1 |

The guess that few, saturated workers would be cheapest was wrong too. A preempted worker delays all that it has taken.
With 4 or more cores the server is the limit on this machine, so the ceiling of one router was not measured.

What failed on the way:
- Detaching a session to a goroutine for each wait cost pinned sessions 35% of their throughput. Detaching after 4
  consecutive reads cost 100 KB results 25%. Pinned sessions and barriers now park, and the limit is 32 reads.
  Standby reads still took more CPU time: 132 and 141 µs against 112 and 109.
- With one client, CPU time per query rose from 129 to 179 µs. Yielding to the Go scheduler every 5 ms removed that.
- A worker could consume the signal that it had sent to another, after which no task was woken.
  `TestIdleWorkersRunEachBurstOfWakeups` reproduces it.
- `Park` attached a detached task. A standby read waits for its barrier while a second goroutine can still be sending a large
  request, and that goroutine then yielded the session's coroutine, which ended the process. A detached task now blocks
  its goroutine instead. `TestStandbyStreamsResultsDuringLargeRequest` reproduces it.

**Open: tail latency on shared cores.** With a whole cluster on the 8 cores (`bench/move cutovers`, 8 cutovers, 10 MB,
1,000 writes/s), the median write stall is 54, 60, 51 ms against 45, 51, 47 ms with goroutines, and the longest write
without a move 17, 15, 13 ms against 11, 8, 9 ms. A second worker in `epoll_wait` did not help. The cause is unknown.

**Result.** In the runs of docs/router.md, goroutines had means of 24.6 (simple) and 20.2 (extended) on one core, and the
event loop 26.1 and 23.5. Without reserved cores, rotations put one worker at 78% to 82% of PgBouncer, and three
ordinary runs gave 19.2, 30.4, 16.7 against 16.8, 25.8, 19.4.

## How the event loop waits

The loop's figures above are from a version that blocked in `epoll_wait`. At a light load it used 2.4 times the CPU of the first release, and 200 routers
starved a move (fault-harness.md). Eight alternating runs on one reserved core, extended protocol; and the CPU time of one router for 8 s at 200 queries/s:

| Version | Thousand queries/s, mean (range) | Light load, ms |
|---|---|---|
| PgBouncer | 23.0 (17.2 to 28.4) | |
| c815d45, a goroutine per session | 21.2 (18.3 to 24.9) | 500, 540, 600 |
| e560d47, blocking in `epoll_wait` | 21.4 (16.7 to 27.8) | 770, 780, 900 |
| **ca14e63, waiting in the runtime's poller** | 18.7 (15.2 to 22.6) | 530, 580, 630 |
| Blocking only above 10,000 events/s; not kept | 15.7 (13.2 to 20.3) | 630, 680, 770 |

A router per application server is lightly loaded, so the poller stays. But on one core **the event loop has then gained nothing**: it is about 12% behind
the first release, with overlapping ranges. On 8 cores the blocking version reached 125,000 prepared queries/s, and the poller 112,000 on another machine.
Whether the loop beats a goroutine per session on several reserved cores is unmeasured for the poller. If it does not, the loop should be removed.
