# Three disks filled up

**Found by** the reproduction of the documented limits.

| How it showed | Cause | Script in `documented/` |
|---|---|---|
| A resident's inserts failed 738 times with 53100. | Without `--capacity`, a move learned of the end of the disk only from its own error. | `move-fills-disk-of-target` |
| A slot retained 814 MiB with a budget of 64. | Only the controllers enforced the budget. | `slot-exceeds-wal-budget-without-controller`, `server-enforces-wal-limit-without-controller` |
| A controller exited. | etcd stops at a failed write, and operators' changes kept growing its file. | `controller-panics-on-full-disk` |

**Fix.** `cellshift_admin.check_free_space` runs `df` on the target before each run's copy, and twice a second during a large one. It raises 53100, so the
existing 25 s for a full disk apply, and a brief shortage does not fail a move. Where it cannot run, a tenant above 16 MiB needs `--capacity`.
Preflight requires a `max_slot_wal_keep_size` of at most twice the budget. A controller refuses operators' changes below 32 MiB of free space, and releases a reserve file at 1 MiB.

**Rejected.** Probing with a temporary table fills the disk itself for a moment. Reading the output of `df` needs a table, and so a write on a disk that
may be full; the function uses the exit status instead. Cellshift does not set `max_slot_wal_keep_size` itself, because that limits the application's slots too.

**Cost.** Cells with PostgreSQL's default settings need one more `ALTER SYSTEM`. Each move starts three processes on the target, and a large one six a second; I have not measured that.
Free pages inside the target's tables do not count as space.

**Remainder.** The controllers check a slot every 200 ms, so a cell that writes more than a tenth of the budget in that time overshoots it: I measured 8.2 MiB for a budget of 8 at 5 MB/s.
The server applies its limit only at a checkpoint. A budget that is lowered during a move is not compared with it again. A volume that something else keeps filling can still stop a controller.
