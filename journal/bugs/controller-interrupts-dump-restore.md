# A controller reinstalled the fence while a dump was being restored

Found by the independent check of the operator's tools: all eight of its restores had errors such as `event trigger already exists`, and with `ON_ERROR_STOP` the grants and the views' rows were missing.

The controller took the publication for the end of the dump. Grants and event triggers follow it, and `pg_restore -j` can create it before it loads rows.
Event triggers are in the last pass also with `-j`, so a cell that was added with a superuser's DSN now counts as partly restored until they exist. The rule applies only until the restored database
is confirmed; otherwise a dropped event trigger would make a cell unreachable instead of being replaced.

An unpopulated materialized view would mark the end on every cell, but an application's job that refreshes all views would fail on it. So on a cell without a superuser's DSN, the publication still marks the end.
The cost: a dump that is restored without its event triggers needs `cell add`, as the error says. The test is `recovery/controller-interrupts-end-of-dump-restore`.

The first version exempted earlier formats, which is every backup just after an upgrade. The check of the fix found that: `recovery/controller-interrupts-restore-of-earlier-dump`.
