# A neighbour's old snapshot could not delete a parent and then its children

**Found by** the independent check of the documented limits.

**Cause.** A row with an absent parent can have become the sealed tenant's after the snapshot. The fence did not know that the transaction itself had deleted the parent.

**Fix.** During a move, such a transaction records its deleted keys, and their children are locked but not refused.

**Still open** for a parent that the snapshot already lacks: it cannot see whether the tenant has inserted that key since. The error is `40001`, and a retry succeeds.

**Test.** `cutover/neighbour-old-snapshot-is-refused-after-seal.sh`; `neighbour-old-snapshot-cannot-delete-orphan-after-seal.sh` is expected to fail.

**A further design, not built.** The mover could mark the buckets of inserted parent keys in `cellshift.edge_counter`, as it does for ended edges. That adds a write to the pause, makes every older snapshot take the slow path, and a busy tenant fills all 1,024 buckets, so the refusal would remain.
