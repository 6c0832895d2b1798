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
The router is level with PgBouncer for the simple protocol and 12% to 27% above it for the extended one
(docs/router.md). No run on an idle machine exists yet, so scaling with cores is unmeasured.
