# 200 routers saturate a cell without a move

**Fixed** by [the catalog version](../catalog-version.md). The suspect below only amplified the overload: each hand-over read the lock table.

**Found by** the run of the [50 GB stand-in](../stand-in.md) on 5042bbcd. It is a regression since release 54ffe4b.

**How it showed.** An idle machine with 32 cores, PostgreSQL 18, one run each. All have 200 routers, and 2,000 writes/s and 2,000 reads/s for the tenant in 100 tables.

```sh
go run ./bench/move standin -size 1GB -source-size 1GB -target-size 500MB -reads 2000 -tables 100 -source-writes 2000 -target-writes 1000 \
    -unthrottled -warm-up 15s -window 15s -setting max_wal_size=4GB -dir /dev/shm/DIR -target-dir /tmp/DIR
```

| Code | Tenant | Neighbours' writes/s | Writes behind schedule in the two controls | Move |
|---|---|---|---|---|
| 5042bbcd | 50 GB | 11,333 + 2,500 | 102 and 106 s | Stopped in preflight, after 3 minutes |
| 5042bbcd | 50 GB | 2,000 + 1,000 | 33 and 31 s | The same |
| 5042bbcd | 1 GB | 2,000 + 1,000 | 39 and 28 s | Stopped before its copy |
| 54ffe4b | 1 GB | 2,000 + 1,000 | 0 and 0 s | 27 s, with a correct history |

The cell that serves the tenant used 12 to 13 cores, against 4.6 with the release. In the runs of 50 GB, clients got `57P03` or lost their connections, and the logins of the mover and the controller timed out.
No history of 5042bbcd was checked. Four routers [carry the same writes](../cost-of-fixes.md#cutovers-at-2000-writess).

**Cause, in part.** In three samples, 126 to 170 backends ran a router's query of the catalog (`pg.ApplicationObjectsSQL`), and waited for `LockManager`.
A router repeats that query after 1 s unless the coordinator confirms the cell's code, and the coordinator could no longer log in. That probably keeps the overload going.
What starts it, and which commit introduced it, was not determined.

**No fix was tried.** A first attempt could lengthen that interval when the query is slow, and treat the summary as unknown meanwhile.

**Test.** Only the command above, which prints `OVERLOADED`. `test/manyrouters` has a twentieth of those writes, and passes.
