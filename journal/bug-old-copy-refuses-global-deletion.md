# Open: an old copy on the home refuses a global deletion

- Found by: the independent check of shared and global tables.
- Symptom: `DELETE FROM users` fails with 40001 until the purge, if its cascade fires a trigger that updates a counter of a tenant that has left the home.
- Cause: the fence admits a trigger's write to a fenced copy only in a replicator's session.
- Tried and undone: admitting a trigger's write within the client's statement that deletes a referenced global row, since the owner repeats that deletion.
  The independent check of that fix lost two writes. `statement_timestamp()` is the same for a whole function call or query string, so a later statement's trigger was admitted too.
  And a trigger on a cascaded `local` row is not repeated by the owner, which lacks that row. A refused deletion is better than a lost write.
- Left to try: skipping the actions on a sealed copy, as on an exempt one.
- Tests: `sharing/old-copy-on-home-refuses-global-writes` is marked as expected to fail. `sharing/write-after-global-deletion-reaches-old-copy` and `sharing/trigger-of-local-cascade-reaches-old-copy` show the lost writes.
