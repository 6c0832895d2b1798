# Hidden rows must not swallow a write

**Problem.** With `hide_unowned`, a worker locked a job before the flip and marked it as done afterwards. The policy hid the row, so the UPDATE matched nothing and committed,
where the fence would have refused it. An autocommit UPDATE by key had the same result.

A policy cannot tell the target of an UPDATE from its subquery: PostgreSQL applies the SELECT and UPDATE policies both to the target and to a `FOR UPDATE` subquery.
A queue's `UPDATE ... WHERE id = (SELECT ... SKIP LOCKED)` must skip the row, and `UPDATE ... WHERE id = $1` must meet it. Only the last option was built.

| Option | Result |
|---|---|
| Hide a tenant only from transactions that began after its seal | Fixes the worker that holds a lock, and not one that commits its claim first. |
| Hide it from a session once that has been refused | The client's retry, or another pooled connection, commits the empty UPDATE. |
| Refuse an UPDATE of no row if the policy has hidden one | Every poll of an empty queue fails. |
| A statement trigger marks the writes to the table | Still needs the text to recognize a dequeue, misses `INSERT ... SELECT` from the table, and adds two triggers. |
| Remove the option in favour of `is_owned` | Right, but a queue library's SQL cannot be edited. |
| **Decide by the statement's text, and hide nothing if in doubt** | A misjudged read sees the old copy, as without the option, and its next write is refused. |

An import that has never been owned here stays hidden from every statement, since no client can have read one of its rows on this cell.
The text is matched once per scan of such a table, and only on a cell that a tenant has left.
