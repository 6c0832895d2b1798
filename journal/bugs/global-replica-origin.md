# A global replica's writes had no replication origin

- Found by: the independent check of shared and global tables.
- Symptom: a consumer that skips Cellshift's origins saw each write of a global table once for every cell.
- Cause: the replicator set no origin.
- Fix: it enables an origin for the global rows alone. A deletion's actions and triggers happen on no other cell, so triggers switch the origin on just for each deleted global row. The commit has none.
- Rejected: an origin only for batches without deletions. A replica's late `DELETE` would follow the home's reinsertion, and its own reinsertion would be hidden, so the consumer would lose the row.
- Rejected again, for pgoutput's Origin message (`global-tables/replica-transaction-has-no-origin`, an expected failure): a batch with a deletion also carries updates, which can be older than the home's. If the later batches were hidden, a merging consumer would keep that old version.
- Wrong guess: that a transaction has one origin. Each WAL record has its own, and `origin = none` and `only-local` test each.
- Cost: one of the server's origins, only on a replica with a publication or a logical slot of the application; two more privileges.
- Limits: a consumer that tests only the commit's origin sees what it saw before. So does any while the server has no free origin, because tenants would otherwise wait for the replica.
- Tests: `global-tables/global-replica-writes-have-no-origin`, and `TestConsumerOfAReplicaGetsOnlyTheEffectsOfDeletions`.
