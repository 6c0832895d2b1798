# What the throttle charges

## Problem

On [nine machines](where-the-time-goes.md#what-stands-in-the-way), a move waited for its throttle and not for work. The audit took 706 s against 23 s unthrottled, and the purge 980 s against 271.
That job was not repeated after the changes below.

## Changes

All are in aaa775e2. **None was timed alone:** the last column is from arithmetic or from the unit tests' simulations.

| Cause | Rule now | Gain |
|---|---|---|
| A statement loaded 1,000 pages a second, unless the evicted pages were clean. A busy cell's never are. | It may load 1.5 times the server's recent rate, and is not paced above 32,000. When the probe's median exceeds twice its baseline plus 25 ms, the rate falls to a quarter, and recovers at 5% a second. | Two streams are unpaced within 10 s on a fast disk. On simulated disks of 3,000 and 16,000 pages a second, they use at least half of the disk, with stalls under 250 ms. |
| A sweep's read of one cell took a stream and the budget of both. | Streams and charges are per cell. Each kind of stream may always have one, so that reads of both cells do not starve. | Up to twice the rate of verification and audit |
| A deletion was charged its time and twice its bytes. | It is charged the greater of its time and its bytes. | At most 80 MiB/s of pages instead of less than 40 |
| Work that is charged at its end could not use the budget that had expired while it ran, so a stream waited even if the budget had room. | That time, up to 2 s, covers the charge first. | Deletions use the budget to within 3%. |
| The purge's vacuum had half of the copy's WAL rate. | It has all of it. | Up to twice its rate |
| After a cut that changed nothing, the budget needed 42 s from 0.25 to 2. | It starts again at 1. | 14 s |

The price of the first is one possible stall on a slow disk: a statement keeps the rate with which it started, and a cached or sequential read counts as evidence for a random write. No slow disk was measured.

## Rejected

- **Subtracting a statement's sleeps from its charge.** The mover does not learn them. Two streams are charged at most two seconds a second, so at the default budget the sleeps no longer delay anything.
- **No cut while the move is charged little.** A copy into uncached indexes is charged 0.05 and can still saturate the disk, and a long statement is charged only at its end.
- **The latency of page reads as the signal.** The stall comes from writes, and reads that the kernel's cache serves stay fast.

## Measurements

### A light load, on a machine with a load average of 130 to 300

`bench/move standin -tables 100 -size 700MB -source-size 90MB -target-size 40MB -source-tenants 500 -target-tenants 100 -routers 2 -writes 200 -reads 200 -source-writes 500 -target-writes 150 -setting shared_buffers=128MB`,
on tmpfs, one run each. The earlier run had `max_wal_size` of 256 MB, which held its copy to 16 MiB/s of WAL, so only the audits compare.

| | Copy and verification, s | Audit, s | Its sessions in `PgSleep` on the source | Purge with its vacuum, s |
|---|---|---|---|---|
| a8a1f84c | | Stopped after about 55, unfinished | 0.7 | |
| aaa775e2 | 36 | About 25 | 0.2 | About 55 |

The second run's history was right. Its neighbours' write p99 went from 189 to 305 ms on the source and from 250 to 214 on the target, which that machine's noise makes meaningless.
About half of the purge had almost no charge, as during a vacuum or a wait for snapshots. **The purge still takes longer than the copy.**

### Behind 200 routers: overloaded

`bench/move standin -reads 2000 -tables 100 -size 1GB -source-size 300MB -target-size 150MB -warm-up 8s -window 8s -setting shared_buffers=384MB`, on 32 idle cores with the target's tables on disk, alternately.
The timeouts include about 60 to 90 s of set-up and controls, and 25 to 30 s of preflight.

| | Timeout, s | Copy and verification, s | Outcome | Write p99 of the source's neighbours, s | Failed requests of the tenant |
|---|---|---|---|---|---|
| a8a1f84c | 200 | Unfinished in all three | No flip | 16, 19, 20 | 1, 12, 7 |
| aaa775e2 | 300 | 88, 77, 102 | Flipped; the audit and purge did not finish | 31, 16, 19 | 48, 29, 21 |

**These runs establish no gain,** and no history was checked. The clients fell behind with both commits, and the new commit's longer runs include the flip.
I made `shared_buffers` small to provoke the pacing, and that was probably the mistake: the source evicted over 100 MiB/s of dirty pages at any budget, and about 18% of the CPU was idle, against the stand-in's 30%.
The new commit's traces were lost, because the clients' error lines displaced them from the captured output.

The old commit's traces show two limits that aaa775e2 does not change:

- The active backends cut the budget to about 0.3 in each run, and the clients did not recover at that budget. Clients that fall behind raise this signal whatever the move does.
- The allowance for page reads falls with the budget, to 48 MiB/s, which is within the variation of the clients' own reads. In one run it then held the move below a charge of 0.05.
