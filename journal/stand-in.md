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

Two runs on an idle machine did not get past preflight: [the routers saturated the cells](bug-many-routers-saturate-cell.md) before the move.
