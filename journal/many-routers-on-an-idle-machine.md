# 200 routers on an idle machine

**Problem.** [The fixes for many routers](work-of-many-routers.md) were timed on a busy machine, and never alternately with release b444a288.

**Method.** Three alternating runs of b444a288 and 32bbd09c, as root, on an otherwise idle 32-core AMD EPYC virtual machine with PostgreSQL 18.6 and the data on tmpfs.
Each commit built its own benchmark and binary. Only the later `bench/move` raises the scheduling weight of its clients and controllers, so the release's copy got that too:
`priority.go` and `cell_usage.go` of 32bbd09c, and the calls of `raiseClientPriority` and `raisePriority`. The release's product code was unchanged.

## The load without a move

```sh
go run ./bench/move standin -tables 100 -size 100MB -source-size 200MB -target-size 100MB -writes 1000 -reads 1000 -source-writes 1000 -target-writes 500 \
    -warm-up 5s -window 10s -timeout 150s -setting max_wal_size=1GB -setting shared_buffers=1GB -setting wal_buffers=64MB -dir /dev/shm/DIR
```

Each run was stopped after its first control, so no history was checked. It passes if that control logs no `OVERLOADED`.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| b444a288 | Writes 5.6 s behind schedule | On schedule | Writes 16.7 s and reads 2.1 s behind |
| 32bbd09c | On schedule | On schedule | On schedule |

I expected the release to fail every time. It passed once, so one pass of this command does not show that the overload is fixed.

## A move

Each run that had passed continued with a new cluster:

```sh
go run ./bench/move standin -tables 400 -size 300MB -source-size 400MB -target-size 100MB -writes 1000 -reads 1000 -source-writes 1000 -target-writes 500 \
    -unthrottled -warm-up 5s -window 10s -timeout 200s -setting max_wal_size=2GB -setting shared_buffers=1GB -setting wal_buffers=64MB -dir /dev/shm
```

| | b444a288, run 2 | 32bbd09c, runs 1 to 3 |
|---|---|---|
| Start to flip, s | Unfinished at the run's timeout of 200 s | 21.3, 24.8, 19.5 |
| Preflight, s | | 9.7, 9.6, 9.4 |
| Copy, s | | 4.1, 7.3, 3.3 |
| Phase `ready`, s | | 7.2, 7.4, 6.6 |
| Pause, ms | | 46, 52, 36 |
| Longest write, ms | 39,130 | 467, 446, 270 |
| Longest read, ms | 9,953 | 460, 427, 272 |
| Longest write of the source's control, ms | 33,966 | 24, 28, 28 |
| Longest write of the target's control, ms | 5,835 | 24, 58, 29 |
| Failed requests: the tenant's; the neighbours' | 156; 35 | 0; 0 in each run |
| Source's CPU in its control, cores | 13.9 | 3.4, 3.2, 2.9 |
| Write p99 of the source's neighbours, against no move | | 1.6, 2.7, 1.4 |
| The same for the target's | | 2.2, 4.4, 1.8 |
| Steal time during the move, % | 0.5 | 0.1, **18.0**, 0.2 |
| History | Not checked | Correct in each run |

The second run of 32bbd09c lost 18% of its CPU to the host, so its latencies say little.

**Still open.** In each run the longest write was at the flip, and took 7 to 10 times as long as the pause. So a busy machine does not explain that stall.
Release 54ffe4b had 0.09 and 0.17 s on the busy machine, and was not run here. Preflight and `ready` are about 70% to 80% of this small move; I did not examine them.

**Not measured.** The 2 GB move and the fence's CPU time were not repeated. [Their latest figures](cost-of-fixes.md) predate b444a288.
