# A cell's role kept `REPLICATION` after `pg_hba.conf` had admitted the second role

Found by CI, as one timeout of `TestCellRoleLosesReplicationWhereReplicationRoleIsAdmitted`.

Only a session's first check asks for that repair. The request was dropped if another repair had just ended, as when the cell restarts within seconds of `cell add`.
The check now counts as the first until its request is delivered. It costs nothing. No test forces the timing.
