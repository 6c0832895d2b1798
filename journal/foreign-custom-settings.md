# The reader asks whether a custom setting exists

**Problem.** Any assignment leaves a custom setting as `''` until the server's process ends, so a client could read `''` instead of NULL because of an earlier one.
A hand-over already asked the backend for the names that were known to be read. For the first read of a new name, the router relied on a list of what earlier clients could have assigned,
which lacked names from rows and `SET` clauses, and which excused a client whose function could have assigned the name.

| Option | Result |
|---|---|
| List the backend's settings at a hand-over | Impossible: such a setting has `NO_SHOW_ALL`, so no view lists it. |
| Define each name on every backend, so that all clients read `''` | Independent of other clients, but a policy with `IS NULL` then differs from a direct connection. |
| Repeat every first read on a new connection | Fails each open transaction once, although most names were never assigned. |
| **Ask the backend before the first read** | Chosen. One round trip for each name and connection, after which hand-overs check the name. |

A hand-over resets all values, so a value that is not empty is the reader's own. An empty one is ambiguous, and the request moves to a new connection.

A read under a computed name cannot be asked for. At first its session always got a server process that no other client had used. With a connection for each request, every transaction then failed with `40001`,
even if no client had assigned anything. Now the router remembers the application, and replaces a backend only if an earlier client can have defined a name: one that its text shows, or any if it reached code that assigns a setting or that the router cannot read.
That is the search of [session locks](session-locks-of-dynamic-sql.md) with other sources. Behind a pair like `set_context` and `get_context`, each hand-over is still a login, which `NULLIF(..., '')` avoids.
Treating all dynamic SQL as such a read was rejected: an audit trigger would cost each write a login, and would fail every write of a pinned session.

**What the tests found.** After `SELECT set_config('app.x', 'a', false) WHERE false`, the router recorded another client's `''` as the session's own value, and carried it to every connection.
Scanning check constraints for reads at first included Cellshift's own domains, which made every cell look stateful.
