# Global tables lacked three of the fence's protections

- Found by: the independent checks of clients, histories and operator's tools.

| Symptom | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| After a move, a trigger's global write vanished without an error. | Its handler for `OTHERS` caught the replica's 25006. | The refusal is P0004 under such a handler. It has no schema field, so nothing retries it. | The transaction fails. | `global-tables/exception-handler-hides-refused-global-write` |
| A tenant's read went back after a failover. | A wait for the replica terminated a blocker whose commit waited for the synchronous standby, which made it visible. | It uses `terminate_transaction`, which spares a commit. | None | `standbys/global-replica-blocker-exposes-unreplicated-commit` |
| A restored former home acknowledged a global write. | The home's trigger did not wait for the server's confirmation, and that did not check the home. | It waits. The confirmation first records the current home, which the trigger compares with its own. | After the home restarts, global writes need a controller. | `global-tables/restored-former-home-accepts-global-writes` |

Rejected for the last: confirming only after the current tenancy file is installed. A backup that precedes a migration may not match that file, and would then serve no tenant.
