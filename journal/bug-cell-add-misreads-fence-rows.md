# `cell add` misread the fence rows of a database

- **Found by** the independent check of administration. An emptied copy withdrew the original's routes, and a move hung after a recovery without a backup.
- **Cause:** an active row counted as a duplicate without a root row, and the counters of foreign rows were never read.
- **Fix:** only the search for root rows records a duplicate, and `cell add` raises the counters from foreign rows.
- **Tests,** under test/bugs: `administration/cell-add-of-emptied-copy-withdraws-routes.sh`, `move-hangs-after-recovery-without-backup.sh`.
- **Cost and limits:** a real duplicate is marked one maintenance pass after it is fenced.
