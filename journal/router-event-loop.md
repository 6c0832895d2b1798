# The router's event loop is removed

**Problem.** The epoll loop with coroutines (router-data-path.md) had about 1,000 lines and a rule that every wait must first
detach its task. It had caused a crash and a CPU regression, and was never compared with goroutines on several reserved cores.

**Method.** The loop is `internal/router/eventloop` at commit 0e62bd1. The other variant is the same commit without the
`*_linux.go` files of that package, so that its portable fallback serves each client from a goroutine on a plain `net.Conn`.
Four alternating runs of `go run ./bench/router -runs 1 -cores 1,4,8 -protocols extended,prepared -threads 16`, on an otherwise
idle 32-core AMD EPYC virtual machine with PostgreSQL 18 and 64 clients. Its processors waited for the host's for 4% to 11% of the time.

| Thousand queries/s | Cores | Event loop | Goroutines | Ratio of the means |
|---|---|---|---|---|
| Extended | 1 | 19.0, 19.0, 21.0, 19.7 | 18.6, 17.5, 20.9, 21.4 | 1.00 |
| | 4 | 43.9, 49.3, 54.8, 53.6 | 49.9, 63.3, 61.6, 57.2 | 1.15 |
| | 8 | 51.3, 59.8, 75.6, 75.4 | 47.2, 63.9, 68.4, 75.4 | 0.97 |
| Prepared | 1 | 20.3, 19.8, 20.1, 24.1 | 22.1, 20.7, 24.2, 23.4 | 1.07 |
| | 4 | 56.8, 52.8, 58.8, 59.8 | 69.0, 78.3, 65.9, 66.7 | 1.23 |
| | 8 | 88.2, 66.3, 97.3, 116.0 | 86.5, 103.7, 99.9, 95.7 | 1.05 |

PgBouncer 1.18 ran 25.0 to 28.9 thousand extended queries/s on one core in the same eight runs.

**Decision.** The loop wins nowhere, and loses clearly on 4 cores. It is removed; commit 0e62bd1 has its code.

## What is left against PgBouncer

The goal is PgBouncer's throughput per core. `perf record -e cpu-clock` on the proxy's reserved core of an idle 8-core virtual machine, extended
protocol, with the shares applied to that run's CPU time per query:

| µs per query | `sendto` | `recvfrom` | Rest of the kernel | User space | Sum |
|---|---|---|---|---|---|
| PgBouncer | 24.3 | 2.5 | 1.1 | 1.3 | 29.2 |
| Router | 25.0 | 2.7 | 1.1 | 7.4 | 36.2 |

**Limit.** The kernel's part alone is 28.8 µs, so a router with no user-space time would reach 101% of PgBouncer, and one with half of its
present time 90%. Only fewer wake-ups in `sendto` can do more. Two attempts, each four alternating runs on seven such machines; means in thousand queries/s:

| Variant | Mean | Machines on which it beat the unchanged router |
|---|---|---|
| PgBouncer | 31.5 | 7 |
| Unchanged | 25.0 | |
| A second yield before a send to a client, so that requests to servers go first | 26.7 | 5 |
| A yield before a read from a client, so that the read is seldom empty | 26.2 | 5 |
| Both | 26.8 | 4 |

Five alternating runs of the first attempt on 32 cores, as a ratio to PgBouncer in the same run:

| | Unchanged | Servers first |
|---|---|---|
| Simple | 0.79, 0.80, 0.82, 0.75, 0.71 | 0.81, 0.93, 0.89, 0.89, 0.85 |
| Extended | 0.79, 0.81, 0.83, 0.80, 0.83 | 0.79, 0.80, 0.82, 0.86, 0.84 |

It gains with the simple protocol, and nothing measurable with the extended one. It is kept; the second attempt adds nothing to it. **The goal is missed.**
Not tried: io_uring, and clients on other machines, where a send wakes no local process.

Three alternating runs of 0e62bd1 and of 628cd83, which also has the hand-overs and the fixes of the independent check; ratios to PgBouncer:

| | 0e62bd1 | 628cd83 |
|---|---|---|
| Simple | 0.64, 0.73, 0.78 | 0.91, 0.85, 0.75 |
| Extended | 0.49, 0.75, 0.59 | 0.71, 0.79, 0.83 |

The host withheld 14% of the processors' time in the first run of 0e62bd1.

## A later profile

With prepared reads on one core of a loaded machine, the kernel had 65% of the router's time. The router's own code had 17%, with no function above about 1%, which suggests cache misses rather than instructions.
Map lookups had about 5%, of which those of `client_encoding` and `restrict_nonsystem_relation_kind`, at most 2%, were removed. Single runs before that gave 0.82 of PgBouncer's throughput with the extended protocol and 0.92 with the simple one.
The empty read after a response stays: a pipelining client's data can arrive before the poller is reset, so the backend's method would miss it. io_uring was not built.
