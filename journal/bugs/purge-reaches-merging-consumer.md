# Open: a purge's deletions reach a consumer that merges the cells

- Found by: the independent check of the documented limits.
- Symptom: a consumer with default options merges two cells by key. It gets a row's insertion from both and its deletion from the purge, and loses the row.
- Cause: the purge's deletions have a replication origin, but the consumer does not test it.
- Why Cellshift cannot fix it: a consumer that mirrors one cell has the same kind of slot and the same options, and needs those deletions. Without them it keeps the rows, and fails with a duplicate key when the tenant returns.
  The server sends both the same stream, so whichever stream Cellshift produces is wrong for one. Nor can SQL remove some of a logged table's rows without a decoded record.
- Tried: an `UPDATE` that changes no value, of each of the owner's rows after the purge. The owner's stream then had `UPDATE`, and the old cell's `DELETE`. Nothing orders two servers' streams, so a consumer that reads the old cell later still loses the row. Waiting for every slot of the old cell would order them, but one idle slot would then keep a purge from ending, and the rewrite would lock the live tenant's rows.
- Rejected: refusing a move while the source has another logical slot. That refuses every cell with change data capture, including the correctly configured ones.
- Test: `purge/purge-deletes-reach-merging-consumer`, which is marked as expected to fail. Its control skips origins, and passes.
