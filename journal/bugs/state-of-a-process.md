# State of a process outlived its client or its cell

**Found by** the independent checks of clients and of the documented limits.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| `pg_cancel_backend` with a client's process ID cancelled another tenant's query. | The backend had passed on. | A hand-over closes a backend on which `pg_backend_pid()` was called. | `sessions/cancel-by-backend-pid-reaches-other-client` |
| A setting vanished at a hand-over. | A function had read its name from a table, and the router knows only names in arguments and constants. | A function that computes a setting's name and reads rows pins the session. | `sessions/hand-over-drops-computed-setting` |
| A `STABLE` function with an outside effect ran 535 times for 272 calls. | Cache warming skipped only `VOLATILE` functions. | It skips the application's `STABLE` ones too. | `replication/cache-warming-repeats-stable-function` |
| Django returned `hstore` values as strings after a move. | It caches the type's OID for the process, while the router keeps OIDs stable per session. | The guide's middleware turns that cache off. The script runs the guide's text. | `frameworks/django-hstore-becomes-string` |

**Cost,** not measured. One new connection per hand-over after `pg_backend_pid()`, two catalog queries per Django connection, and a colder target for reads that call functions.

**Not fixed.** Pinning every caller of a function such as `set_context(name, value)` would pin each session of an ordinary application, and end them all at a cutover.
So a name that one function reads and another assigns is still lost. PostgreSQL can neither list nor remove a custom setting's placeholder, so only a backend per client would keep an unassigned one NULL.
