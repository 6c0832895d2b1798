# `cell add` misread the fence rows of a database

- **Found by** the independent check of administration. An emptied copy withdrew the original's routes, and a move hung after a recovery without a backup.
- **Cause:** an active row counted as a duplicate without a root row, and the counters of foreign rows were never read.
- **Fix:** a duplicate is recorded only if the cell has a root row, and `cell add` raises the counters from foreign rows.
- **Tests,** under test/bugs: `recovery/cell-add-of-emptied-copy-withdraws-routes.sh`, `move-hangs-after-recovery-without-backup.sh`.
- **What failed:** leaving the record to the search for root rows. That search reads the log of sign-ups, and missed a root row that was already registered (`TestDuplicateTenantKeys`).
