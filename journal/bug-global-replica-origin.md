# Open: a global replica's writes have no replication origin

- Found by: the independent check of shared and global tables.
- Symptom: a consumer that skips Cellshift's origins sees each write of a global table once for every cell.
- Cause: the replicator sets no origin.
- Why it is not fixed: this is reasoning, not an experiment. A deletion of a global row and its cascades in tenants' rows are one transaction, and must be, because a replica shows one instant and valid foreign keys.
  A consumer must get the cascades, which happen on no other cell. One that skips transactions by their origin therefore gets that whole transaction, with the global row's `DELETE`.
  If only the other batches had an origin, a late `DELETE` from a replica would follow the home's reinsertion, and the replica's own reinsertion would be hidden. The consumer would lose the row for good, where today it converges.
- Left to try: switching the origin for each row. That serves the consumers that filter each change, needs `pg_replication_origin_session_reset`, and permanently takes one of a server's few origins for each cell.
- Test: `sharing/global-replica-writes-have-no-origin`, which is marked as expected to fail.
