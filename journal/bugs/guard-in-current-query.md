# `current_query()` showed the router's guard

**Found by** the independent check of field applications: an audit trigger stored `EXECUTE "cellshift_..."(...); UPDATE ...`.

**Cause.** Outside a transaction block, a guard that needs `Execute` was put into the text of the client's `Query`.

**Fix.** A single statement is sent unchanged. If the router executes a statement of its own in that transaction, it converts the `Query` to the extended protocol,
hides the responses that a `Query` lacks, and holds the tag back until the commit has succeeded.

**Rejected.** An `Execute` before the client's `Query`: PostgreSQL 18 then does not commit, and 15 commits before a check that must follow the statement.

**Cost,** not measured. Such a statement appears as `execute <unnamed>` in the cell's log, and a stray `$1` in it fails with 08P01 instead of 42P02.

**What that left.** A string of several statements needs guards between them, and splitting it would change `current_query()` too. `COPY FROM STDIN` and `FETCH` differ in the extended protocol, and keep the guard in their text.
So does a write on a cell with a rule: the differential test showed that the extended protocol drops the rows of a rule's `SELECT`, which the first version of this fix had missed.

**Second attempt, undone.** A string of several statements that begins with a query got its first guard as an `Execute` before it, since the last of several statements always commits. The script passed,
but a commit then depended on the scanner's count of statements, and [a miscount lost a write](miscounted-statement.md). A guard cannot precede `BEGIN` either: its refusal would skip that, and later statements would commit by themselves.

## Third attempt: no edit by default

The claim that a string needs guards between its statements was wrong. A procedure that commits has never had them.

| Option | Result |
|---|---|
| Send the statements one at a time | `current_query()` loses the others, and a syntax error no longer prevents the earlier ones. |
| `Execute` of `BEGIN`, guard, the `Query`, checks, `COMMIT` | Immediate triggers see the text, but a deferred audit trigger sees `COMMIT`. It does nothing for a string with its own `COMMIT` or isolation level. |
| Edit only if the cell's code cannot reach `current_query()` | Wrong for dynamic SQL and for 3 s after a migration, and refuses strings on every cell with an opaque trigger. |
| **One guard before the string, and checks after it** | Chosen. |

- The guard shares the string's transaction where it can. Outside a block it is a `Bind` alone, also for the full check, which is the constraint of a parameter's domain. No `Execute` precedes the `Query`, so its commit depends on no count of statements.
- A string with several transactions, or with statements that must precede the snapshot, gets the guard of a procedure. A transaction that has not started is rolled back and rebuilt after that guard, in the same round trip.
- Checks that followed each statement follow the string. If its transaction has ended by then, a read of global tables waits as a procedure's does. A notification can no longer be refused before its commit, so the request fails with 55000 afterwards.
  That check is omitted if only a trigger can have notified and a tag shows a write, for which the freeze has waited.
- A procedure had no such check at all, so its late notifications were lost silently. It now has the same one.
- The conversion of a single statement had left `current_query()` NULL in a deferred trigger, which runs at `Sync`. On a cell with such a trigger, a statement that can write now takes this path.
- What remains needs the router between two statements, such as `RESET ALL; SELECT`. That is refused, and `cellshift.edit_query_strings` restores the edits.

**The edits are not deleted.** Refusing with no way to continue would break released programs, and splitting a string is less exact than editing it. A string that can run no function is edited too, which covers the resets of Npgsql and asyncpg.

**What the differential tests found.** A refusal replaced 25P02 in a failed transaction. A commit guard that preceded such a string failed, and so rolled the transaction back.
Reading the code found that a guarded role without a tenant lost its restricted role after the `COMMIT` in a string: the assignment for the session is skipped while the transaction has one. That string is refused too.

**Cost.** Median latency in µs through a router on loopback, PostgreSQL 18, in three runs of 1,000 requests that alternate between both modes. The load average was about 80, so only a row's ratio has a meaning.

| String | Edited | Unedited |
|---|---|---|
| Two one-row reads | 283, 228, 282 | 187, 160, 190 |
| `BEGIN`, one read, `COMMIT` | 136, 272, 276 | 99, 202, 201 |
| The same with an isolation level, first version | 412, 427, 395 | 1,750, 1,750, 1,659 |
| The same, without reading the session's settings afterwards as for a procedure | 171, 176, 164 | 239, 243, 221 |

The first two gain because they now use the cached guard. On a cell with global tables, the check after a string is one more round trip, which was not measured.

**Tests.** `internal/router/script_test.go`, `TestRandomChangesOfTenantEqualADirectConnection` with and without edits, `router/current-query-includes-router-guard`, `router/current-query-of-query-string-includes-router-guard`.
