# What stalls a tenant after the flip

## Problem

A read once took 1,993 ms, and profiles blamed the plan invalidations of an autovacuum pass. A cold cache on the target had never been measured.
`bench/move afterflip` counts both kinds of work on the target after the flip. Counts do not depend on the other load of the machine.

The first runs measured something else. With 16 unthrottled streams and 10,000 reads/s on 12 cores, the machine saturated during the copy, and reads at the flip waited 18 s.
The scenario now uses two streams and less load.

## Autovacuum

The copy takes every table past its thresholds. The mover analyzed only the key columns of large tables, which does not reset the count.

| Option | Outcome |
|---|---|
| Vacuum every table | Not built. A manual VACUUM does not yield to a migration as autovacuum does, and on a large table it takes hours. Large tables also finish one by one, so they cause no burst. |
| Use the mover's row counts | Not built. Statistics that an idle session reports after the ANALYZE, up to 10 s later, make autovacuum repeat it. |
| **Process the small tables that are due by autovacuum's formula, and flush the statistics with each chunk** | Chosen. |

500 MB in 400 tables, two streams, one run each:

| | Automatic vacuums and analyses in 15 s after the flip | Phase `ready` |
|---|---|---|
| Before | 483 | 0.4 s |
| After | 8 | 1.9 s |

The read latency across that pass was not measured on a quiet machine, before or after.

## The cache

The copy and its verification leave their last chunks in the target's cache, and the rounds the rows that are written. Rows that are only read are cold.

| Option | Outcome |
|---|---|
| Copy the source's buffer list | Not built. `pg_buffercache` needs a superuser to install, and the copy has polluted that cache too. |
| Warm until the hit rate converges | Not built. The server's counters include the neighbours. |
| **Routers repeat sampled reads for 30 s** | Chosen. At 3,000 operations a second, that is up to 90,000 reads which no client waits for. The time is not tuned. |

A tenant of 600 MB in 40 tables, 3,000 reads/s, `shared_buffers` of 256 MB, one run each. The figures are the target's reads outside `shared_buffers` per second:

| | The worst 2 s after the flip | After 30 s |
|---|---|---|
| No warming, copy audit postponed by a patch | 4,295 | 882 |
| Warming, copy audit postponed | 1,081 | 912 |
| No warming | 23,954 | 933 |
| Warming | 16,712 | 955 |

So the warming removes the tenant's own excess. The copy audit, which reads the whole tenant right after the flip, causes far more. Those reads came from
memory here, so the throttle had no reason to slow it.
