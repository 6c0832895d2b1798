# A delayed standby and the pause

## Problem

The drain record and the seal waited until every streaming standby had replayed them. One standby with `recovery_min_apply_delay = '1h'`
therefore failed every attempt, each after freezing the tenant, and the status did not name it.

The wait had two purposes. A promoted standby must have the record, for which a flush is enough: a promotion ends the delay and replays
all received WAL (tested in `internal/cell/fence`, on PostgreSQL 15 and 18). And a reader on a standby must be refused after the seal,
which needs the replay. A router does not depend on that, because each of its standby reads waits for the primary's position.

## Options

| Option | Outcome |
|---|---|
| Wait only for the flush, everywhere | Direct readers of ordinary standbys would lose their refusal. Not built. |
| A list of exempt standbys in the settings | The default would stay broken. Not built. |
| Read `recovery_min_apply_delay` | The primary does not know it, and the DSN need not list the standby. Used only for listed ones. |
| **Observe each standby before the attempt** | Chosen. One that flushes a commit but does not replay it within 500 ms is delayed, unless it is synchronous or is listed without that setting. Those close a gate, so the tenant is not frozen in vain. |

The probe commits with `synchronous_commit = local` and repeats, because a `remote_apply` commit would hang on a delayed synchronous standby.

## Cost

An unlisted asynchronous standby that merely lags by more than 500 ms is treated as delayed. Its direct readers then see the tenant's
old rows until it replays the seal; they were already that far behind. A synchronous standby with a delay still prevents a cutover, and is named.
