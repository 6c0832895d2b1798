# Sequences, `isolate`, `remap` and the conflict check mishandled global tables

- Found by: the independent check of shared and global tables.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| The home issued 128 IDs that another cell had | A merge set a sequence that tenants' tables also use to the highest merged ID, in that cell's share | Such a sequence is left to its share | None |
| A new home gave a user a deleted user's ID, and an existing number | It derived the position from `max()` of integer columns | Each batch copies the positions of the changed tables' sequences | Two statements for each batch |
| An isolated cell lacked reference rows, built-in rows and a view's content | Any trigger of Cellshift marked a table as fenced, and global tables were empty during the build | The build copies them with the reference tables, and empties them at its end | Global tables are copied twice |
| After a remap, a global row named a resident's project | The remap read only the moved tables | It is refused, as for a `shared` table | Such a tenant needs `isolate` |
| `Alice@` and `alice@` in `citext` passed `tenancy apply`, and stopped the replica | Only digests of texts were compared | Types whose equal values can have different texts, and exclusion constraints, are also compared with the index's operators | Those indexes' values pass through a controller |
| A `tenant` sequence with `CYCLE` repeated a number on the old cell | A cycling sequence cannot be exhausted | The move is refused, with the statement that removes `CYCLE` | That refusal |

- Rejected: leaving the isolated cell's copy of the global tables in place. A row that changes before its first comparison would be a conflict.
- Tests: `global-tables/global-merge-moves-sequence-into-foreign-share`, `new-home-reissues-global-ids`, `isolate-omits-rows-that-reference-global-tables`, `remap-leaves-global-reference-unshifted`, `citext-conflict-passes-global-check`, `cycling-tenant-sequence-continues-on-old-cell`.
