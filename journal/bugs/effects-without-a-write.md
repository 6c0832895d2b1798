# Locks, notifications and prepared transactions stayed on the wrong server

**Found by** the independent checks of histories, of clients and of the documented limits. The fence sees only written rows. The scripts are in `test/bugs`.

| Scripts | Cause | Fix and its cost |
|---|---|---|
| `histories/notify-*` | NOTIFY assigns no transaction ID, so its COMMIT passed as a reader's. | Such a COMMIT checks the owner. So does one after opaque code. |
| `histories/prepared-*` | No freeze waited for a prepared transaction without a write. | PREPARE TRANSACTION takes the write lock. |
| `histories/two-phase-*`, `read-only-query-*` | The router held COMMIT PREPARED, for which the freeze waited, and read-only query strings. | Neither is held. |
| `*/pinned-*`, `documented/session-advisory-*` | A pinned session compared only the cell's name, and only between transactions. | It compares the epoch at all times, and a running request is cancelled. |
| `clients/standby-grants-*` | Only the first statement's text kept advisory locks off a standby. | Every statement and its code count. An open transaction gets 40001 once. |

**Still open.** A session lock has two holders until the router has the new route, plus 50 ms. A router that misses both a move and its revert does not end an idle pinned session.
Notifications and a standby's locks are found in the summary of the cell's code, which can be 3 s old.
