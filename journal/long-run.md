# A move of an hour

The real tenant's copy takes hours, and the tests' copies take seconds. A leak, a slot that stops advancing or a snapshot
that stays open would show only in a long move.

## Method

Commit 466607f, `cellshift local up` on one 8-core virtual machine, PostgreSQL 18.6, `fsync` on, `max_wal_size` 2 GB.

```sh
remote run -rows 6000000 -neighbour-rows 500000 -writes 1000 -reads 2000 -neighbour-writes 1000
cellshift move start 1 --to cell-2 --max-rate 600kB
cellshift move limits 1 --max-rate 10MB    # after 62 minutes
```

| Event | Minute |
|---|---|
| The working mover is killed, and restarted after 20 s | 4, 36 |
| The working mover is suspended for 60 s | 19, 56 |
| The controllers' leader is killed, and restarted after 20 s | 12, 49 |
| The target's PostgreSQL is killed, and restarted after 60 s | 27, 52 |
| `move pause` for 90 s | 43 |
| A new column, then 5,000 rows updated | 8 (source first), 32 (target first) |
| `CREATE INDEX CONCURRENTLY` | 15 (target first), 39 (source first) |
| A new table with 20,000 rows of the tenant | 23 (source first), 46 (target first) |

The second cell got each migration 45 s after the first. A script sampled every 3 s the processes' RSS,
`pg_current_wal_lsn() - restart_lsn` of the slot, and the oldest transaction on the source with a `backend_xmin`.

## Result

The move took 63 min 59 s for 6.7 million rows (2.5 GiB), while the source wrote 54 GB of WAL. It cut over at the first attempt with a
pause of 67 ms, and verification reported no difference. The history of 19,072,621 operations and 9,778,400 rows had no violation,
and the tenant's clients got no error. The new tables and columns had equal counts and sums on both cells.

| Minutes | Mover RSS, max MiB | Controller | Router | Retained WAL, median / max MiB | Oldest snapshot, median / max s |
|---|---|---|---|---|---|
| 0 to 10 | 70 | 62 | 46 | 184 / 621 | 13 / 62 |
| 10 to 20 | 65 | 72 | 47 | 252 / 544 | 31 / 78 |
| 20 to 30 | 86 | 72 | 49 | 217 / 485 | 24 / 155 |
| 30 to 40 | 87 | 72 | 48 | 323 / 1,052 | 20 / 92 |
| 40 to 50 | 98 | 77 | 48 | 317 / 943 | 14 / 71 |
| 50 to 60 | 83 | 77 | 49 | 229 / 752 | 21 / 85 |
| 60 to 64 | 78 | 77 | 48 | 318 / 599 | 8 / 75 |

- The working mover was mostly at 60 to 75 MiB. The controllers grew from about 50 MiB to 59, 73 and 77 MiB, mostly in the first minutes and in steps at the two changes of leader.
- Retained WAL is a sawtooth: `restart_lsn` moves only at the server's periodic records of running transactions.
- A snapshot lasts as long as its chunk is paced. A 16 MiB chunk alone takes 28 s at this rate, and concurrent streams share
  the rate. The sampler did not record which session held the longest snapshot.
- The machine was about 87% busy, and the tenant's 4 reading connections fell up to 259 s behind their schedule before they caught up.
  The run says nothing about latency.

## What it found

The checker and the three curves showed neither defect. The first was in `move status`, and the second in the mover's log.

1. **The row estimate was lost with the first mover.** At 47% of the chunks the status read "3,243,459 rows of about 3,322,457" and
   "14 s left". Only the mover that ran the preflight had the estimates. They now also follow from the recorded number of chunks.
2. **A slowly paced chunk lost its source session**, 21 times. The server commits as soon as the rest of a chunk fits in the socket's
   buffers. When the mover took over 20 s to read that rest, its own `idle_session_timeout` ended the session, the next user of the
   pooled connection failed, and the job reconnected and dropped its chunks in flight. The timeout is now off while a chunk is paced.
   The first regression test passed on the broken code, because its chunk took just under 20 s.

## After the fixes

Commit 87a5458 had the same events in 21 minutes, with 2.5 million rows, half the load and `-connections 12`. No job lost a session to the idle
timeout. The history of 3,242,215 operations had no violation, and the tenant's longest write took 228 ms. The full hour was not repeated.
RSS was at most 67 MiB for a mover, 78 for a controller and 52 for a router; retained WAL 21 / 125 MiB and the oldest
snapshot 0 / 64 s (median / max).

## The full hour again

Commit cf41aa7, with the first schedule, 500 writes/s, 1,000 reads/s and `-connections 12`. The limit rose to 30 MB/s after 60 minutes. The move took 62 min 33 s, with a
pause of 22 ms. 9,298,512 operations had no violation, the tenant got no error, and its longest write took 419 ms. The new columns and tables had equal sums.
docs/testing.md has the samples. The larger mover's RSS per ten minutes was 65, 63, 80, 79, 83 and 84 MiB.
