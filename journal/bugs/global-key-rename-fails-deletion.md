# The deletion of a global row failed after the rename of its key column

- Found by: a tester, as a lead.
- Symptom: `ALTER TABLE users RENAME id TO number; DELETE FROM users ...` failed with 42703, in that transaction and until a controller had replaced the triggers.
- Cause: the home's trigger has the key's name in its source. Other writes then log the whole table, but a referenced row's deletion needs its key.
- Fix: the trigger evaluates the key again, with the names of `cellshift.former_name`. An insertion does too, so that one with the deleted key still waits for the replicas.
- Test: `TestDeletionInTheTransactionThatRenamesItsKey` in `internal/feature/global`.
- Cost: two dynamic statements for each such row until the triggers are replaced. A deletion after the key column was dropped still fails until then.
