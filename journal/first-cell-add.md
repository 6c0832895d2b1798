# Open questions of a draft, and the first `cell add`

## An unresolved column blocks

A draft listed an unresolved `*_id` column in a comment. Such a file moved a tenant, passed the audit, and showed it another tenant's values.

| Option | Why not, or why |
|---|---|
| Refuse every undeclared `*_id` column, from the catalog | It would stop every written file that leaves out an external ID on purpose. |
| Keep the comment and read it | Tools that rewrite YAML drop comments. |
| **An entry, `to: UNRESOLVED`** | It loads, so the fence can be installed before the answers are known. |

Stored drafts have only the comments, so those are read too. They do not say whether a table was empty. Of their guesses only "it references only lookup
tables" blocks: a move compares the rows of a `reference` table that the tenant references, but nothing references this one. A revert is not blocked,
because it is the remedy for a move that has gone wrong.

## Autovacuum

The server cancels a worker for a request that has waited for `deadlock_timeout`, and the fence's DDL gives up after 50 ms. A longer wait for its own lock would
queue every writer, and a shorter `deadlock_timeout` needs a privilege that managed services withhold. So the transaction first waits for
SHARE UPDATE EXCLUSIVE, which no writer conflicts with. It does so only for tables that a worker holds, since such a wait could deadlock with `CREATE INDEX CONCURRENTLY`.

## The role's login

The login was tested before the role joined the tables' owners, so a `+group` line of pg_hba.conf refused it only afterwards. Testing after the whole installation
cannot be undone on a cell whose schema has changed its owner. The memberships are now found in a subtransaction that is rolled back, and granted before the test.

## Built-in rows of an isolated cell

The plan compared rows without a tenant with the target's, and the new database had none. Copying the target's would bring back a collision if one of them has a key of the tenant.
The source's cannot, and they are the rows that the tenant has seen.
