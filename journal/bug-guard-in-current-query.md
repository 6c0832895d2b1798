# `current_query()` showed the router's guard

**Found by** the independent check of field applications: an audit trigger stored `EXECUTE "cellshift_..."(...); UPDATE ...`.

**Cause.** Outside a transaction block, a guard that needs `Execute` was put into the text of the client's `Query`.

**Fix.** A single statement is sent unchanged. If the router executes a statement of its own in that transaction, it converts the `Query` to the extended protocol,
hides the responses that a `Query` lacks, and holds the tag back until the commit has succeeded.

**Rejected.** An `Execute` before the client's `Query`: PostgreSQL 18 then does not commit, and 15 commits before a check that must follow the statement.

**Cost,** not measured. Such a statement appears as `execute <unnamed>` in the cell's log, and a stray `$1` in it fails with 08P01 instead of 42P02.

**Not fixed.** A string of several statements needs guards between them, and splitting it would change `current_query()` too. `COPY FROM STDIN` and `FETCH` differ in the extended protocol, and keep the guard in their text.
So does a write on a cell with a rule: the differential test showed that the extended protocol drops the rows of a rule's `SELECT`, which the first version of this fix had missed.

**Second attempt, undone.** A string of several statements that begins with a query got its first guard as an `Execute` before it, since the last of several statements always commits. The script passed,
but a commit then depended on the scanner's count of statements, and [a miscount lost a write](bug-miscounted-statement.md). A guard cannot precede `BEGIN` either: its refusal would skip that, and later statements would commit by themselves.

**Tests.** `field/current-query-includes-router-guard`, `TestQueryWithAnExecutedGuardHasTheResponsesOfADirectConnection`; open: `field/current-query-of-query-string-includes-router-guard`.
