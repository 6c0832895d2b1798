# `cell remove` dropped the only copy of acknowledged rows

**Found by** an independent test.

**Symptom.** A purge preserved rows that the owner had lost. `cell remove` then dropped them with the schema `cellshift`.

**Cause.** The removal checked for old copies, but not for the records that only an operator deletes.

**Fix.** Without `--force` it refuses while `copy_audit_difference` has an unrestored row, or `global_trigger_write` a former owner's write. That costs two queries.

**Test.** `test/bugs/operations/cell-remove-deletes-preserved-rows.sh`.
