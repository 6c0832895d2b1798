# Access outlived its revocation, or was wider than documented

**Found by** the independent check of access. The scripts are in `test/bugs/access`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A role logged in through a router 81 s after `NOLOGIN`. | The router checked only its users file, and the session got an older backend. | A new client needs a login to the cell that is at most 5 s old. | `router-admits-disabled-role` |
| A pasted remedy ran a tenant key as shell text. | One message omitted the quoting. | `textformat.FormatCommand` builds the commands, and puts `--` before a key that starts with a dash. | `printed-remedy-omits-shell-quoting` |
| A reporting role could run `sync -f`. | The function was revoked only from `PUBLIC`. | It is revoked from every grantee, in the creating transaction. | `flush-function-follows-default-privileges` |
| A controller served its peer port to the network with only a warning. | The default. | It refuses to start without TLS or `--insecure-peers`. | `TestPeerPortBeyondLoopbackNeedsAuthentication` |
| `user= password=SECRET` printed the password as the role's name. | An empty value takes the next word. | The DSN is refused. | `TestEmptyValueDoesNotTakeThePassword` |

**Rejected.** Reading `pg_roles` on an open backend needs no connection, but sees neither a new password nor `pg_hba.conf`.

**Cost,** not measured. While clients log in, each router opens one more connection per role and cell every 5 s, and a client waits for it, for at most 2 s.
`CONNECTION LIMIT 0` is not recognized: its SQLSTATE is that of a full server, whose open backends must keep serving.

**A gap of the first fix.** Only the login's cell was checked, so a session without a tenant reached a cell that refused its role (`access/router-admits-role-disabled-on-one-cell`). A session's change of cell is checked too.
