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
