# A column named `element` stopped the replication of global tables

- Found by: the independent check of shared and global tables.
- Symptom: every synchronization of a replica failed with 42702 if a global table had a column `element`.
- Cause: the replicator's statements read their input column `element` without its alias, so the name was ambiguous.
- Fix: all four statements that return it use `cellshift_input.element`.
- Test: `test/bugs/global-tables/column-named-element-stops-global-replica.sh`.
- Cost: none.
