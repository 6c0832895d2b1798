# A renamed table changed its rules

**Found by** the independent check of migrations.

**Symptom.** After a rename, a `local` table became owned and reverse replication deleted its rows. A renamed parent lost its children. A view under the old name blocked every remedy and unfenced shared rows. A remapped table accepted old IDs.

**Cause.** The file, `row_assignment` and `key_mapping` name tables, and a missing name counted as a future table. `to_regclass` also finds views.

**Fix.** `cellshift.classified_table` records each name with its `regclass`, and `LoadSchema` follows renames. Reporting the file as outdated was considered and dropped, because an abort and a purge need a file that loads. `find_table` ignores views. `register_table` renames key mappings.

**Test.** `test/bugs/migrations/rename*table*.sh` and `rename-with-compatibility-view.sh`.

**Cost and limits.** Two more queries per schema load. A cell that is added after the rename needs the new name in the file.

**Missed at first.** `migrate_assignments` kept `to_regclass`, so a view still unfenced shared rows. It now calls `find_table` too.

**Two faults of this fix,** found by the independent check of the core. A shadow table that was listed as `local` kept that rule after it had replaced an owned table, and a move left
its rows behind (`migrations/swapped-in-table-inherits-local-rule`). A table that takes another classified table's name now gets that name's rule. A rotated `local` table got the default rule, which
the fence refused, but the purge used it (`migrations/rotated-local-table-loses-rows`). A purge now repeats the fence's check, and waits for a corrected file.
