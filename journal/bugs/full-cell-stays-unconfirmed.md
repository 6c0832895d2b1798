# A restarted cell without a free connection stayed unconfirmed

**Found by** an independent test. After a restart, the application's pools took every ordinary connection. All direct writes got `40001` without end, although the superuser's connections were free.

**Cause.** Only the cell's role confirms a server, and it could not log in.

**Fix.** After a second of refusals, the coordinator logs in as the superuser. If the server has restarted since its confirmation, it ends enough idle or waiting sessions to free two connections, and logs in at once. It repeats that each second.

**Rejected.** A confirmation in the superuser's session, even after `SET ROLE`, would run functions that a table's owner can replace. So the record is read with `COPY`, which runs none.
Requiring `reserved_connections` takes a restart, and PostgreSQL 15 lacks it. A cell without a superuser's DSN still needs that setting.

**Cost.** A few sessions end with `57P01`, on a cell that refuses all direct writes anyway. Any full cell gets one superuser's login a second while the monitor has no session.

**Test.** `TestRestartedCellIsConfirmedAlthoughItsConnectionsAreTaken`.
