# Slow rounds

## Problem

Three limits assumed that a round is short. A table with 600 changes a second, at 3 ms each, had no cutover attempt in 90 s, because up to 2,000 of its keys went to
one connection. With 300 ms per `fsync` on both cells, a round took 898 ms, and no attempt started in 60 s, because the drain ignored `max-pause`.
A round of more than 3 s applied every change twice, because the reader spooled the entries that the round held.

## Splitting a table

| Option | Result |
|---|---|
| Parts of at least 16 keys for every table | The table above moved within 25 s, with a pause of 245 ms. Rejected: parts of one table can wait 200 ms for each other's unique values, and a cheap table would gain nothing for that risk. |
| Parts of at least 25 ms, by the measured time per key | Chosen. The same case moved 10 s after its start, with a pause of 18 ms. |

Each figure is one run on an overloaded machine. The effect on cheap tables was not timed.

## The drain

Raising its timeout for every attempt would lengthen the pause after a mover's failure, and admit a slow round where a short one would soon follow.
So it rises only after 5 s without a short round. That alone would miss a tenant whose rounds are empty, since those commit nothing on the target. A drain that times out therefore doubles the next one's limit.

| 300 ms per `fsync` on | Cutover after | Attempts | Pause |
|---|---|---|---|
| The source | 11 s | 1 | 723 ms |
| The target | 8 s | 1 | 619 ms |
| Both | 13 s | 1 | 1,784 ms |

## Applying a change once

| Option | Result |
|---|---|
| Do not spool the entries of a running round | Rejected: a round that waits for a lock would retain WAL without a bound. |
| Delete the spooled rows of the round's keys | Rejected: the spool merges equal keys, so such a row can also stand for a write after the round's snapshot. |
| Spool them in bundles with a random suffix, which only that round deletes | Chosen. An earlier release's decoder ignores the suffix. |

## The idle timeout

A transfer's source session is idle while the target writes, and the server ended it after 20 s. Pings do not help, because the session is also idle while
its rows wait in the socket's buffers. Resetting the timeout after each transfer would add a round trip. So read sessions have no idle timeout: they hold no lock,
snapshot or origin. The cost is that a suspended mover keeps those connections until it resumes or ends.

## A slow table in the background

A busy tenant's round after an interval used two connections for up to 20,000 keys, whatever a key cost. At about 5,000 writes a second into a table of 1 ms a row, the lag at `ready` reached 7.8 s.
Such a round now uses all connections if its keys' measured time exceeds 2 s on two, and the lag reached 3.7 s at 4,500 writes a second. Each figure is one run of `bench/move hottable`, reduced to 100 MB, on a saturated machine.
