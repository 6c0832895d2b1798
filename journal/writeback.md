# The kernel's writeback

## Problem

On a prepared target, [the steady throttle](steady-throttle.md) copied at 35 to 54 MB/s, and raised the neighbours' write p99 from 15–39 to 137–434 ms. The kernel wrote 200 to 400 MB of dirty pages at once, although every backend had `backend_flush_after`.

## The cause

In PostgreSQL 18's source, only the eviction of a buffer and the checkpointer's and background writer's writes call `ScheduleBufferTagForWriteback`. `ExtendBufferedRelShared` calls `smgrzeroextend`, which
writes zeros for up to 8 blocks, and uses `posix_fallocate` for more. `COPY` extends the heap in bulk, but a B-tree grows by one page, whose real content then stays in `shared_buffers`.

After a `COPY` of 400,000 rows with `backend_flush_after`, `cachestat` showed 0 of the heap's 106 MB dirty, and 26 of the indexes' 26.5 MB. 2,135 of one index file's 2,136 pages were zeros.
During a move, 90 of 103 MB of dirty pages were in index files. These machines have `vm.dirty_expire_centisecs` at 600 s, so a burst came at a tenth of the available memory, or at a checkpoint's `fsync`. With the usual 30 s it would come by time.

## Options

| Option | Verdict |
|---|---|
| The background writer | It writes only buffers whose usage count is 0, so a growing index's pages are not among them. `bgwriter_delay = 10ms` with a multiplier of 10 showed no gain, and can itself write 20,000 pages a second. Not kept. |
| Frequent checkpoints | Rejected on paper: each one causes an image of every page of a random index. |
| A ring buffer, or extending the index beforehand | B-tree insertions take no buffer strategy, and SQL cannot extend an index. |
| `fsync` of the index files from another process | Rejected on paper. Linux reports a write error to a newly opened file only if nobody has seen it, so the checkpointer could miss one. `syncfs` leaves the files' errors in place. |
| `vm.dirty_background_bytes` of 4 MB | It works, but needs root on the machine, and a container cannot set it. It is the advice where the next one is impossible. |
| `syncfs` every 100 ms, by `COPY TO PROGRAM` in a superuser's function | Chosen, since `cell prepare` can install it. It is not installed by `cell add`, because a database that starts a shell should be the operator's decision. |

## Variants

[The same setting](steady-throttle.md#the-setting), with 9.2 GB in 40 tables, a target with 7.3 GiB of memory, and a source at 65% to 70% CPU, three of whose eight cores ran `pgbench`. Each cell of the table is one run, and each row one set of machines.
The figures are MB/s, and the target neighbours' write p99 in ms, before and during the copy. "Segments" means that the WAL's files existed, as they do after a copy's first two minutes.

| Machines | `max_wal_size` 11 GB | 12 GB, with the target's memory used beforehand, and the breaker for stalls |
|---|---|---|
| A | No flush: 49; **20, 380** | Flush, background writer, peak limit: 57; 19, 28 |
| B | Flush: 38; 35, 55 | Flush, segments, peak limit: 51; 23, 35 |
| C | The kernel setting: 49; 22, 34 | Flush, segments, background writer, peak limit, lz4: 63; 20, 25 |
| D | Flush, background writer: 46; 27, 45 | The same with segments: 21; 17, 20 |
| E | Flush, segments, background writer: 40; 23, 26 | No flush, otherwise as A with segments: 32; **14, 74** |
| F | The same without `backend_flush_after`: 36; 15, 28 | As A with segments: 33; 28, 28 |

- **The flush is the gain**, a factor of ten. The machines differ by more than the other variants do, so the peak limit's and the segments' own gains are not established.
- **lz4** raised the rate because the WAL's allowance was the limit in 75% of the windows without it, and in 24% with it. The benchmark's text compresses better than real data.
- **The peak limit** answers one observed event: in the first second of a checkpoint the WAL rose from 116 to 305 MiB/s, and commits took 155 ms. It came with less unused budget, 10 ms instead of 100.
- **The breaker for stalls** halved the rate in E after 60 s. The p99 of each 10 s was 717, 241, 163 and 468 ms before that, and above 50 ms in three of the 19 periods afterwards.
- **A fault of that breaker** made D and F slow. It tripped on the mover's probe, at 45 to 830 ms, while the routers' commits took 10. The probe shares the mover's network with the copy. It now counts only where no router reports commits.
- **A wrong reading at first:** a new virtual machine's first use of each page of memory is slow, which raised the p99 in the first minute of the left column.

## The purge, and random writes

With 3 GB among 2 GB of other tenants' rows, and 1 GB of `shared_buffers`, the purge raised the write p99 of an unprepared source from 56 to 1,100 ms. Its dirty pages grew to 1.7 GB, mostly of heaps.
So `cell prepare` now also applies to a source, and the flushes continue during the purge's vacuum.

With the flush alone it was still 567 ms, and the audit stalled the target for a second. In those seconds the disks did 16,000 writes, their cap, with under 10 MiB/s of WAL:
reads evicted dirty pages whose images had been logged already. A table with 2 GB of random indexes on a target with 1.5 GB of memory did the same for 25 s at a time. Its page reads were reported only at each chunk's commit, so
with an average over 4 s the budget alternated between 0.02 and 0.8.

Evicted dirty pages are therefore a third resource, with 3,000 pages a second for each stream of the budget, and the averages for pages are longer than a chunk.

## The final code

```sh
dataset="-native-schema -rows 23000000 -neighbours 50 -neighbour-rows 1000000"    # or -simple-schema -tables 120 -rows 24500000
remote seed $dataset > tenancy.yaml    # then tenancy apply, and cell add with --capacity 28GB for cell-2
cellshift cell prepare cell-2 --tenant 1 --dsn "$CELL_2_DSN"; cellshift cell prepare cell-1 --dsn "$CELL_1_DSN"
remote run $dataset -moves 1 -purge-every 1 -interval 1s -control 45s -long-writers 0 -connections 64 \
  -writes 200 -reads 400 -neighbour-writes 500 -neighbour-reads 1000 -source-load 1.5
```

[figures.md](figures.md#off-a-busy-cell-with-the-default-throttle) has the results. The capacity gave a `max_wal_size` of 9.4 to 9.9 GiB, whose segments did not exist yet. The first schema is the one that the variants ran on.
The history checks passed in the nine runs that reached their cutover. The table with large indexes is `notes` of `-tables 8 -rows 12000000`, with further indexes on `title` and `body`, and `shared_buffers` of 256 MB.
It was stopped at 91%, without percentiles, and a second table shared its budget.

- **What remains during the copy** is the shared WAL. In one of the variants, the clients' backends that waited for its write or flush rose from 0.3 to 0.9 on average. A commit flushes the copy's records with its own, so only a lower rate of WAL shortens that.
- **The limit on evictions did not remove the purge's stalls.** On the small source they were 2.3 and 2.7 s, against 1.1 s unprepared and 0.6 s with the flush alone, on a similar dataset. One window reported 3.7 GiB of reads and 1.9 GiB of evictions at once,
  after the stall: the counters come too late. The compression may have made it worse, since the WAL's allowance no longer slows the purge; that was not isolated.
- **Next:** charge each comparison and deletion for its own pages, from `pg_stat_get_xact_blocks_fetched` or `EXPLAIN (ANALYZE, BUFFERS)`, and size the ranges by pages instead of by the tenant's bytes.
- **For large indexes,** 1,300 rows a second is the allowance of 6,000 evictions a second, or less after a signal, divided by two random indexes. The disk's own limit is about three times that allowance. Only building such indexes after the copy escapes it.
