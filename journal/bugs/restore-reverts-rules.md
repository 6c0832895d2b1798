# A restore reinstated the backup's tenancy rules

- **Found by** the independent check of administration. After `restore`, a move left rows behind and a purge deleted a neighbour's row. A backup from before a rename was refused.
- **Cause:** only the authority held the file.
- **Fix:** each cell saves it. `restore` takes the cells' file, and asks for `tenancy apply` if they disagree. The first `cell add` of an empty authority refuses a file that reassigns rows. A revision number was considered and dropped: a recovery without a backup restarts it.
- **Tests,** under test/bugs: `recovery/restore-reverts-tenancy-rules.sh`, `purge-after-restore-deletes-neighbours-rows.sh`, `restore-refused-after-column-rename.sh`.
- **Cost and limits:** one table. For cells that only an earlier release has managed, only the owned tables' rules can be compared.
