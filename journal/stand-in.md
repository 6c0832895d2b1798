# Moving 50 GB on one machine

The machine has 32 cores, 125 GB of memory and 75 GB of free disk, for both cells, all roles and the clients. One cell's tables must be on tmpfs.
All three runs were unthrottled, with 2,000 writes/s and 5,000 reads/s for the tenant, and `max_wal_size` 4 GB.

| Run | Commit | On disk | Source neighbours' writes/s | Routers | Result |
|---|---|---|---|---|---|
| 1 | 805eda9 | The source, both WALs | 11,333 | 200 | Copied in 290 s. Verification stalled, the slot was dropped at its budget, and memory ran out. |
| 2 | 57821b7 | The target's tables | 5,000 | 200 | Verified after 460 s. No cutover: rounds took 0.5 to 2 s, and memory ran out. |
| 3 | f96b79b | The target's tables | 5,000 | 20 | Moved in 396 s, and the history passed. |

## What run 1 found

No small run had shown either defect.

1. **Slow rounds starved the verifier.** A change is spooled when it is 3 s old, and any write to the spool made the round in progress
   count as incomplete. With rounds of 2 s or more that was nearly every round, so verification got no snapshot although the rounds kept up. An entry that is
   spooled after the round has taken it is harmless, and no longer counts.
2. **A healthy move lost its slot.** With a checkpoint every 35 s the source wrote 70 MB/s of WAL. A slot restarts only at a record of the running
   transactions, which come 15 s apart, and it keeps one candidate at a time. That alone retains up to 2 GB, and overloaded clients' long transactions added the rest of
   the 4 GB budget. The mover now writes that record every second. The peak in run 3 was 838 MB, at a lower write rate.

Each has a test that fails on the earlier code.

## What limits the machine

- **Backends' caches.** 200 routers need at least 400 clients. After nine minutes on 400 tables, the source's 523 application backends had 37 GB of
  private memory. The share of the fence's 400 trigger functions in that was not measured.
- **MultiXacts.** Once 200 writers were behind their schedule, they all held key-share locks on the same parent rows at once, and
  most waited for `MultiXactMemberSLRU`. The tenant never caught up. The mover said why it waited, and made no attempt.
- **WAL writes.** In run 3 the target's neighbours queued behind the copy's WAL and fell up to 66 s behind. Later the tenant's clients fell 32 s behind, at a load average of 75.
  A throttled run, which should prevent both, was not made at this size.

## The ratios, with standbys

| Machine | Tenant | Result |
|---|---|---|
| 32 cores, four servers on one disk | 2 GB | Moved in 109 s. The disk was saturated before the move: the neighbours' p99 was 82 to 117 ms. |
| 32 cores, tmpfs | 2 GB | Moved in 68 s, but the source's standby had lost its WAL during seeding. |
| 8 cores, with and without a cap of 5 GB | 1 GB, 400 tables | Neither finished: 24 GB of disk filled up. |
| 8 cores, with and without a cap of 4 GB | 700 MB, 40 tables | See below |

The second run found a defect. The cutover waited about 10 s for that standby and then went ahead. Such a standby starts one WAL receiver
after another, and each shows `streaming` for a moment, so one of the repeated checks passed. The check now requires the same receiver
100 ms later, which adds that time for each standby before an attempt, outside the pause.

The last recipe was repeated with 13110b3, which has [another throttle](throttle-probe.md), and with `wal_init_zero = off`. The machines differed, and the two changes were not separated.

| | Move, s | Source neighbours' p99, before / during the move, ms | Target's |
|---|---|---|---|
| Earlier, no cap | 59 | 79 / about 110 | 12 / about 130 |
| 13110b3, no cap | 134, 151, 103, 135 | 17 / 184, 12 / 42, 9 / 60, 12 / 32 | 16 / 48, 11 / 27, 8 / 38, 11 / 33 |
| Earlier, 4 GB | 43 | 20 / about 580 | 9 / about 90 |
| 13110b3, 4 GB | 259, 239 | 25 / 758, 16 / 107 | 21 / 43, 14 / 39 |

The target's neighbours gain, and the moves take longer. Under the cap the source's neighbours gain nothing; the cause was not examined.
The fourth run without a cap was meant to have one, but the limit was written to a cgroup v2 path on a v1 host. Check `memory.failcnt` after such a run.

## A backlog of more than one spool page

`catchup -size 200MB -native-schema -writes 3000 -source-writes 0 -window 120s` on 8 cores leaves about 354,000 writes. A third of the workload are inserts,
so the distinct keys exceed the page's 100,000. With 13110b3, which fixes a quadratic plan in the collision check, the catch-up took 9.8 and 7.6 s on one machine,
against 21.7 s with c815d45. On another it took 9.7 s against 32.6 s.

## 50 GB with the default throttle

Commit e560d47, otherwise as run 3: 1,099 s instead of 396, and no client fell behind. figures.md has the figures. The target's neighbours' p99 still
tripled. The probe times commits, and that log was on tmpfs, while their tables shared the disk with the copy. That is a guess; it was not examined.

## What 32 cores carry

The benchmark now sends the neighbours through the routers, has a control on each cell, and has foreign keys and UUID keys. These are single runs of `bench/move standin` with a tenant of 1 or 2 GB,
on a quiet machine with 32 cores. All have the full 2,000 + 11,333 + 2,500 writes/s. Each ended at a timeout of two to six minutes, before any cutover.

| Commit | Routers | Tables | Reads/s | On tmpfs | Longest delay in the controls, or overload | Idle CPU in the controls | During the move |
|---|---|---|---|---|---|---|---|
| e794473 | 8 | 400 | 20,000 | The source's tables | Writes 18 s, reads 6 s | 25% to 28% | |
| e794473, `max_connections` 1,500 | 200 | 400 | 20,000 | The same | Writes 41 s, reads 3 s | 13% to 24% | |
| 02152af | 200 | 400 | 2,000 | Everything | Writes 1.4 s | 14% to 18% | 79 s behind after 3 minutes; preflight took 111 s |
| ad936e1 with one thread for each router | 200 | 400 | 2,000 | Everything | Not overloaded | 24% to 26% | 3 s behind after 30 s, in preflight |
| The same | 200 | 100 | 2,000 | Everything | Not overloaded | 30% to 32% | On schedule; preflight took 49 s, and the copy had 529,000 rows after 33 s |

- **The reads have to fall by 90%.** No rate between 2,000 and 20,000 was tried. At 2,000 the source takes 11 cores, the target 3 to 6, the routers 7 and the clients 3.
- **Clients fall behind while cores are idle.** The source's backends then wait for `BufferContent` and `WALInsert`, and later for the MultiXact buffers. The probable cause is the key-share locks on the tenant's root row
  and its four projects, which get slower with each further writer.
- **`GOMAXPROCS=1` lowered the routers' CPU** from 8.2 to 7.2 cores. The two runs also differ in commit and size.
- **Memory does not depend on the tenant's size.** In the third run, available memory fell from 134 to 53 GB in 330 s, of which about 27 GB were tmpfs and shared memory. It was still falling by 7 GB a minute.
  With 100 tables it fell to 96 GB in 120 s, and by 2 GB in the last 30 s. So 400 tables leave no room for 50 GB on tmpfs.
- **Seeding** 54 GB on tmpfs and 2.3 GB on disk took 195 s, with `fsync` and `full_page_writes` off meanwhile. A row has 511 bytes.
- One run with 20,000 reads/s and the connection budget failed in its first 90 s, and its error was not recorded. A repetition reached its timeout in the first control.

A control after the flip would have needed no second tenant on the target, but it would include reverse replication and the audit, and so flatter the cutover.

## 50 GB beside other work: discarded

92b1775, `-reads 2000 -tables 100`, 13 GB of WAL on each cell; the source and both logs on tmpfs. Compilers had 4 of the 32 cores at the lowest priority, which was enough to
overload both controls: 7% of the CPU was idle, and writes fell 75 and 143 s behind before the move. It was stopped at 52% of the copy. Only these findings hold:

- **The connection budget kept the overload going.** The source opened 27 backends a second, and a third of its 470 were under 10 s old. See [connection shares](connection-shares.md#a-saturated-cell).
- **Preflight took 340 s** before the first row was copied, nearly all of it for the scan of references.
- The copy then ran at about 35 MB/s. The mover kept its lag under 4 s and its slot, with the clients 14 minutes behind.
- Memory suffices: 12 GB stayed available, with 1,000 backends of 26 MB each, page tables included, and 205 Cellshift processes of 27 MB.
- Of the routers' 7.9 cores, Go's `sysmon` took 1.1, the warming of the target 0.6 and the renewal of shares 0.6.

The stand-in needs the whole machine. It leaves about 30% of the CPU idle without a move, and its hot parent rows turn any shortage into a collapse.

## 50 GB after the fixes of correctness

Two runs on an idle machine did not get past preflight: [the routers saturated the cells](bugs/many-routers-saturate-cell.md) before the move.

## 50 GB behind 200 routers, without the collapse

afa9ad7f, `-reads 2000 -tables 100`, both cells prepared by hand; the source and both logs on tmpfs. A few compilations of about 20 s overlapped the seeding and the first control.
**It did not finish: the machine's memory ran out 6.5 minutes into the move, at 1.4% of the rows.**

- **The routers no longer saturate the cells.** A third of the CPU was idle, and all clients were on schedule in each sample of the move that was read. No request failed.
  The longest write took 2.4 s, against 0.6 s in the control; when that happened was not examined, and memory was nearly gone at the end.
- **Memory.** 885 application backends had 33 GB of private memory and 7 GB of page tables, and the 205 processes of Cellshift 5.4 GB. Both were still growing.
  Lowering `max_wal_size` during the run, from 16 GB on each cell to 5 and 7 GB, and deleting the recycled segments gained 20 GB, or five minutes.
  The source's tables also grow by about 0.4 GB a minute. So this machine needs fewer or smaller backends for the run.
- **Preflight took 128 s,** most of it for the source's first search for rows that violate a foreign key, which precedes the copy.
- **The copy ran at 2.4 MiB/s,** or four hours for the tenant. The throttle charged the move with 40 MiB/s of evicted dirty pages on the source.

### The source's evictions are its clients'

A tenant of 6 GB, `shared_buffers` of 512 MB and a third of the load showed the same. `pg_stat_get_backend_io` gave the sessions' shares, in single samples of 8 to 20 s:

| Source, MiB/s | Read by the mover | Read by clients | Dirty pages written |
|---|---|---|---|
| Copy, as throttled | 79 | 86 | 69 |
| Paused | 0 | 68 | 65 |
| Copy, without that limit | 182 | 111 | 70 |

The throttle attributes to a move what exceeds the rate of its first window. The clients' rate of evictions is not steady, however: it is near zero while the buffers are clean, as after a checkpoint.
An excess of about the allowance is then a stable point at any budget. A reader makes a dirty page leave earlier, but it is written once either way, so a source no longer has this limit.
The copy went from about 16,000 to 60,000 rows a second, in one run each, the second on a loaded machine. A target's clients can mislead the throttle in the same way; that was not seen.

My first guess was that the mover's own sessions wrote nothing. They wrote half of those pages, because a victim buffer is anybody's.

The next limit is the allowance for page reads: the mover reads about eight bytes of the source for each one that it copies.

## 50 GB behind 200 routers: finished

Commit 40e848c3, with `-reads 2000 -tables 100`, the source and both logs on tmpfs, and the target's tables on disk. [The manual](../docs/performance.md#50-gb-behind-200-routers) has the third run's command and figures.
A pilot with 1 GB had shown that the machine [does not carry](figures.md#what-the-machine-carries) the neighbours' full 11,333 writes/s.

| Run | Neighbours' writes/s | MultiXact buffers | Result |
|---|---|---|---|
| 1 | 5,000 + 2,500 | Default | The host began to withhold 10% to 25% of the CPU during the source's control. The tenant was 37 s behind after one minute of preflight, with 220 backends in `BufferContent`, and 24 GB of memory were left. Stopped. |
| 2 | 2,000 + 1,000 | Default | Both controls were on schedule. The tenant fell 0.9 s behind at the start of the move and recovered. It fell behind again 25 s into the copy, and then lost half a second each second, with 37% of the CPU idle and 110 backends waiting for MultiXact buffers. Stopped. |
| 3 | 2,000 + 1,000 | 256 and 64 MB | **Finished.** The tenant was on schedule in 237 of 238 samples, and 17 ms behind in the other. No request failed, and the history was right. Mean steal time was 2.6%. |

**The collapse has a trigger and a sustaining cause.** Any stall gives each of the 200 routers a writer of the tenant. All lock the same root row for their foreign keys, so each lock creates a MultiXact of up to 200 members,
and PostgreSQL's default of 32 buffers holds a few hundred of those. That explanation rests on wait events and on one run each way; what caused run 2's second stall was not found. I tried to confirm it by restarting run 2's source
with larger buffers, and lost three minutes: `local start` reported the stopped server as running, probably because the benchmark had not reaped it.

My wrong guess was that a load which carries a 1 GB move also carries 50 GB. The pilot had no steal time, and lasted 100 s.

### Where the time went

The limit is about **460 s**: parallel `COPY` with a subscription moves 108 MB/s on such a machine, with cached indexes and without verification. The flip came after **1,364 s, or three times that.** Progress was sampled every 10 s.

| Phase | Duration, s | Half, 90% and all, in s since the move's start | User, system, idle, I/O wait, steal, % | Cores: source, target | The move's sessions |
|---|---|---|---|---|---|
| Without a move | | | 35, 18, 47, 0, 1 | 6.6, 2.4 | |
| Preflight | 34 | | 40, 19, 40, 0, 1 | 8.7, 2.1 | Serial; mostly the searches for violated foreign keys |
| Copy, throttled | 416 | | 43, 19, 38, 0, 1 | 7.6, 4.0 | Target: 2.1 running. They waited for the WAL allowance. |
| Copy, five streams | 824 | Rows: 683, 1,194, 1,275 | 46, 19, 32, 1, 2 | 7.7, 5.5 | Target: 3.9 running, 0.6 on disk. Source: 1.4 running. |
| The rest of the verification, and `ready` | 52 and 38 | Chunks: 1,004, 1,295, 1,326 | 40, 18, 39, 1, 3 | 7.0, 4.2 | Target: 1.3 running, 1.1 on disk |
| Audit, eight streams | 170 | Chunks: 1,486, 1,526, 1,534 | 45, 22, 25, 7, 1 | 5.1, 8.5 | Source: 2.5 running. The disk read 316 MB/s. |
| Purge, eight streams | 852 | Rows: 1,938, 2,289, 2,339 | 36, 18, 40, 1, 4 | 4.8, 5.4 | Source: 2.3 running, 3.1 in `BufferContent` |

No phase has a long tail. The streams were busy once the throttle was lifted, so the next gain is less work for each row, and not more coordination.

- **The throttle starts at its goal and loses it.** It copied 54 MB/s for 90 s. After one episode in which the target's commits waited for `WALWrite`, it fell to 14 MB/s, and regained only 28 in five minutes. `--deadline 15m`, tried for a minute, changed nothing visible.
  Five unthrottled streams then copied 70 MB/s until the verification of the large tables began, with every client on schedule. Why the budget stayed low was not examined.
- **`ready` took 38 s.** The gates were evaluated more than ten times, alternating with waits for spooled changes. The gate for logins alone took 1 s.
- **The purge's streams wait for each other,** in `BufferContent`; the page was not identified. Each level's vacuum then runs alone.
- **Memory:** at least 10 GB stayed available, with at most 287 and 375 connections. The mover had 286 MB, and the slot retained at most 427 MB. The target wrote 109 GB of WAL, its clients' included.
- **The benchmark** counts the purge in `cutover_command_*` and in the period of `cutover_*_stall_*`, and prints no pause, if a run ends with one. The pause here is from `move status`.
