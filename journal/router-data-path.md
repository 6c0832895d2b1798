# The router's data path

**Problem.** A proxy that must replay a refused request, keep prepared statements across connections and cells, and
cost no more CPU per query than PgBouncer.

## Structure

| Option | Why not, or why |
|---|---|
| An event loop, like PgBouncer's | Fewest system calls, but TLS, waits and replay become callbacks. Not built. |
| A goroutine per client and one per backend | Full duplex, but a replay needs both to agree on what was sent and seen. Not built. |
| **One goroutine per client, one request at a time** | A replay is a loop around one function, from a copy of the request and of the transaction's state. A second goroutine runs only for COPY, for writes above 32 KiB and for an idle pinned session. The price is that a pipeline runs one Sync at a time. |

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
An event loop per core, and several router processes under one load, were not tried.
