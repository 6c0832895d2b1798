# A lightly loaded router

**Problem.** 200 routers on one machine took 7 cores for 18,000 requests per second (stand-in.md). In a later profile of that machine, as percentages of its 32 cores, the sessions took 5.9,
the Go scheduler 6.8, the runtime's monitor thread 3.5, the warm-up of the move's target 1.9, and the renewal of shares 1.9. The garbage collector was not among the large entries.

**Cause.** An idle Go process parks its monitor thread. Any ordinary system call wakes it and resets its interval to 20 µs. The data path already bypassed the runtime, but three things did not:
the check of a backend that has been idle for 10 ms, which at this load precedes most transactions; the connections to the controllers; and everything below TLS to a cell.
The warm-up woke every 50 ms for the whole move, and looked up each of 128 statements on each idle backend.

One router per build, side by side on one cluster, each with two `pgbench` clients and 100 prepared statements. The figures are three consecutive windows of 6 s, from `schedstat` of all threads,
on a machine at a load average of 60. The first number is CPU time in ms per second, and the one in parentheses the mean number of times per second that a thread was scheduled. TLS was not measured.

| Build | 0.3 queries/s | 90 queries/s | 90 queries/s of a moving tenant |
|---|---|---|---|
| Before | 6.3, 7.5, 6.7 (170) | 27.5, 27.2, 21.3 (540) | 36.6, 36.6, 29.3 (750) |
| + a raw system call for the check | 6.3, 7.0, 6.2 (170) | 22.8, 23.4, 20.5 (360) | 29.5, 33.0, 28.9 (560) |
| + raw sockets to the controllers | 5.2, 4.7, 5.9 (100) | 22.6, 19.8, 20.5 (300) | 27.3, 28.9, 27.6 (420) |
| **+ a warm-up that backs off to 500 ms, and remembers warm backends** | 4.4, 4.6, 5.2 (90) | 22.1, 20.9, 16.9 (300) | 23.6, 23.8, 25.6 (340) |
| Before, `GOMAXPROCS=1` | 4.4, 5.1, 5.0 (100) | 26.1, 23.5, 20.7 (470) | 29.7, 28.5, 28.2 (570) |
| **After, `GOMAXPROCS=1`** | 4.1, 3.5, 3.4 (50) | 18.6, 18.4, 16.8 (240) | 21.5, 20.0, 19.7 (220) |

**Limit.** A query needs two wake-ups, so 90 of them need 180, and the heartbeats, renewals and reports 7 more. The last row is near that. In its profile the monitor thread has 2%,
system calls 38%, and no function of the router over 1%. At this load a query costs about 160 µs, four times as much as on a saturated core, presumably because every cache is cold.

**Not changed.** The four heartbeats per second let a router leave a paused controller after 500 ms. A router still asks each standby for its role every 200 ms, which this cluster had none of.
The 200 routers were not measured again.
