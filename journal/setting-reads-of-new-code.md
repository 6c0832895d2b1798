# New code can read another client's custom setting

**Problem.** Until a router has the analysis of a migration, it does not know that new code reads a custom setting, so that code can see `''` where a direct connection sees NULL. This is still open.

**Wrong guess.** We expected the rule for session locks to carry over. It does not: a lock is lost at the hand-over after the statement, so a comparison of versions there is in time. A read is wrong in the statement itself, and no hand-over need lie between the migration and that statement.

| Option | Result |
|---|---|
| A catalog version for code that reaches `current_setting`, compared at each hand-over that can pass on a setting | Built. It fixes `sessions/new-view-reads-setting-of-other-client`. The same script still reads `''` if the reader runs one query before the migration, and so already holds the backend. A refused hand-over also costs a login, and each router analyses the catalogs itself. |
| Compare that version in each guard | Not built. The guard that works in `Bind` would have to run and read a table. A statement without a tenant has no guard, a `REPEATABLE READ` snapshot hides the new version, and a transaction with results could only fail, whether or not it reads the setting. |
| End the admissions in the migration | Not built. That takes the filter's lock until the migration commits, and still misses statements without a guard. |

## Rules that need no analysis of the code

None of these was built, and their costs are estimates. The first two close the read for names that a statement has shown, and none closes the lost seed.

| Rule | Why not |
|---|---|
| A backend on which a client has defined a setting goes only to clients that have defined it too | Each new client, and each request of one that never assigns it, such as a health check, replaces a warm backend with a login. An application with a connection per request would lose pooling altogether, also if it reads with `NULLIF`. Names that a function defines would need a probe at each hand-over. |
| On such a backend, a check of the code version follows each statement | It must follow, because a statement that waits for the migration's table lock passes any earlier check. That restores the 22,000 instructions per statement that the [admission lock](admission-lock.md) has removed, and a query string or a procedure commits before it. |
| Such a transaction holds a shared lock, for which the migration waits | The transaction usually waits for the migration's table lock, so one of them must be terminated. |
| The first guard also tests a code version, as a constant in its plan | It costs nothing per request, and narrows 3 s to the transactions that are open at the migration's commit. Under load those exist, and every request would wait for the new analysis. |
| The hand-over draws from `random()`, and searches the sequence of its own last seed for that value | It would detect a new seed, but only by consuming a value, so it could only end the session. The client can by then have run its next statement on another backend. |

## Rules on the side of the migration

The event trigger sees new code before it commits, and can tell whether it reaches `current_setting` or `setseed`. None of these was built, because each either leaves the window open or harms ordinary migrations.

| Rule | Why not |
|---|---|
| The migration terminates the routers' backends | It fails the neighbours' transactions. After the commit, one client can still define the setting on a new backend, and a router without the analysis hands that to the reader. |
| The migration announces the names, and commits when every router has confirmed them | It holds its table locks for those seconds. A router that is cut off from the controllers never confirms, and still serves clients. |
| The migration is refused until the tenancy file declares the name | Every new policy that reads a setting would need a declaration first, which must again have reached all routers. A seed has no name. |
| `setseed` advances the lock version, which a hand-over already compares | A lock can then be looked up, and a seed cannot. The hand-over would have to pin or end every session that has run a statement, and a client does not wait for the check of a backend without a known risk. |
| The router treats a name that its analysis lacks as code that it cannot read | It would pass both scripts, and miss `CREATE OR REPLACE`, a new policy and a new trigger. |

An exact analysis would not close the kind of bug either. `sessions/stored-expression-reads-setting-of-other-client` and `sessions/hand-over-loses-hidden-seed` give the same wrong answers through dynamic SQL, with no migration.
Only a backend that stays with its client excludes all of them.
