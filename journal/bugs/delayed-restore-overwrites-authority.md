# A stalled restore overwrote the live authority

**Found by** an independent test. A `restore` hung on a cell's connection, and a second one succeeded. When the first continued, it exited with 0, and had undone a later move, a setting and the tenancy file.

**Cause.** The authority was tested for emptiness only at the start. The writes had no guard, or one with a revision that was read just before them.

**Fix.** A restore first writes a claim, which etcd accepts only while there is no cell. Each later write is a transaction that requires that claim, no cell and no `cell remove` since.
So a recovery without the backup, which takes no claim, ends a stalled restore too. The restore also checks its claim before it acts on a cell, because it could otherwise take a running cutover for an abandoned one.
The transmissions of one request share a claim. With one each, a failover of the client would make them supersede each other.

**Cost.** One etcd transaction per session that a restore opens. The cells are written one after another.

**Tests.** `recovery/delayed-restore-overwrites-authority`, `TestSupersededRestoreWritesNothing`.
