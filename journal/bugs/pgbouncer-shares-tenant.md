# PgBouncer passes one client's tenant to the next

**Found by** the independent check of the documented limits. **Open:** `frameworks/pgbouncer-passes-tenant-to-next-client`.

**Cause.** In transaction pooling, clients share a connection to the router, and a session-level `SET cellshift.tenant` stays on it.

**Why the router cannot fix it.** It receives `SET` of tenant 1, `SET` of tenant 3, and a query, without any mark of the client. One Rails connection that serves two requests sends the same messages, and its query must run as tenant 3.

**Attempt: recognize transaction pooling, and refuse the `SET` only there.** A proxy recorded what PgBouncer sends to the router in two runs: two psycopg clients in transaction mode, where the query must run as tenant 1,
and one client in session mode, where it must run as tenant 3. Apart from SCRAM's random values, the bytes were identical. The startup message has only `database` and `user`, so it does not even identify PgBouncer.
No router can answer both runs correctly.

**Rejected.** Refusing a session-level `SET` breaks the guide's Rails code, and every pooled application like it. A tenant in the database's name, in `SET LOCAL` or in a comment is safe behind PgBouncer.

## Fixed by a startup option

The bytes differ once the client must opt in. A session-level assignment of another tenant than the startup one now needs `options=-c cellshift.session_tenant=on`, which PgBouncer 1.18 refuses or drops.
Only the startup message counts, since a pooler forwards a `SET`. The check is one boolean in the router, and the option is not passed to the cell. The script has lost its marker.
