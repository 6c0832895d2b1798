# Guard every round trip, or only while a tenant moves

**Problem.** A router that never hears of a flip must serve no stale read. Calling `cellshift.check_owner` with each
round trip guarantees that, but every tenant pays for it all the time.

| Option | Safe because | Built |
|---|---|---|
| **Guard on every round trip** | The cell decides, in the statement's transaction. | In the router |
| Router leases | A cutover waits until an unreachable router's lease has expired. That depends on clocks, and a router that is paused between its check and its read breaks it. | No |
| Registration per connection | A connection holds a shared advisory lock while it reads without the guard. A move marks the tenant, and terminates the holders that do not unlock. | Prototype: bench/router/guard.go |

`go run ./bench/router -scenario guard -clients 32`: prepared one-row reads, PostgreSQL 18, three alternating runs on
32 cores at a load average of about 130.

| | Primary CPU µs per read | Thousand reads/s |
|---|---|---|
| Guard | 83, 68, 71 | 24, 48, 35 |
| Registration | 39, 38, 36 | 39, 49, 62 |

Revoking 32 registrations took 56 ms, and no unguarded read succeeded afterwards.

On an idle machine of that kind the guard took 143, 144, 148 µs (54, 53, 53 thousand reads/s), and
registration 92, 93, 91 µs (63, 62, 65 thousand). Revocation took 12 ms. CPU times are *higher* when the machine is
idle, probably because each request then wakes a core.

Registration is faster. It saves 35 to 50 µs of the cheapest possible read: two to three cores of a
primary at 60,000 reads/s. The router keeps the guard all the same:

- Revocation terminates pooled connections of a router that is merely cut off from the controllers. They may be
  running a *neighbour's* commit, whose outcome becomes unknown. A move must not affect other tenants.
- There is a lock per connection and tenant. 200 routers with 10 connections and 9,000 tenants cannot fit the
  server's lock table, so registrations would need eviction, and small tenants would pay an extra round trip.
- Advisory locks do not reach standbys, and they vanish in a failover.
- The guard also sets the write's wait limit and `cellshift.tenant`.

Registration would suit a very large tenant on connections of its own. That is the case to build if a primary's CPU
becomes the limit.
