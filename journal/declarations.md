# Declarations instead of guesses

## Problem

An operator's evaluation found five results that were wrong without a message: a slug that two cells gave to two tenants, a large object and a pg_cron job
that stayed behind, a new cell with an empty migration history, and a consumer of change data capture that applied the purge to its only copy.
In each, the catalog does not show whether the application is harmed. The same operator met five refusals one after the other, so more refusals had to arrive together.

## Where the printed text goes

| Option | Outcome |
|---|---|
| Print each section's lines, for the operator to merge | That is what remedies did. With a section that the file already has, pasting gives a duplicate key. |
| Accept repeated top-level keys | Not built. It is invalid YAML, which editors and linters refuse, and it fails after a file in flow style. |
| Let `tenancy apply` edit the stored file | Not built. The operator's copy, in version control, would then be outdated. |
| **A further YAML document, whose sections are joined with the earlier ones** | Chosen. `>>` suffices for any file. |

A problem with a declaration no longer ends preflight. A difference in access rules or definitions has no printed declaration on purpose: pasting it unread could expose rows.

## Unique keys

Listing every key without the tenant's column would list each primary key. So a key is exempt if it has a sequence's value, a generated UUID, or a reference that keeps its rows on one cell.
The first idea was to exempt every `uuid` column. That is wrong for a profile whose key is a global user's ID, and for an ID from an identity provider.
An integer primary key without a default is listed, although it is often generated: it can also be another system's ID, on which the application deduplicates. `"* (id)"` accepts all of them.

The name is the table and the expressions, since index names may differ between cells. The cutover does not repeat the check, because a migration can as well add the index
one minute after it. That also lets a move of the previous release finish.

The recipe's first version was refused: a foreign key that includes the tenant column contradicts the rule, until a `references` entry says that both hold.

## Large objects

| Option | Outcome |
|---|---|
| Search the tenant's text and integer columns for existing OIDs | Not built. It reads the whole tenant, misses an OID inside JSON, and any ID above 16384 can match by chance. |
| **Refuse a source that has any** | Chosen. One index probe. The digest that the pause reads includes whether one exists. |

## Logical slots

The declaration is a list, without the kind of consumer, since both safe kinds need the same behaviour. A check before the purge would miss a slot that is created during it, whose
snapshot has the remaining rows. A check after each DELETE is exact, because the creation of a slot waits for the transactions that have written. It adds one query to each transaction that deletes up to 4 MB.

## pg_cron

Comparing `cron.job` as a table misses the usual installation, where the jobs of all databases are in `postgres`. The launcher's row in `pg_stat_activity` names that database without a further privilege.
Row security hides other roles' jobs without an error, so the session turns `row_security` off, and gets one. An isolated database failed three times in turn: in `pg_restore`, on the sequences of the schema `cron`, and on the comparison of that schema.

## The end of a cutover request

A withdrawal by the command, at its timeout, fails if the command is killed. So the authority stores the end. Checking it only when an attempt starts would allow a commit seconds after the command had failed, so the decision checks it too.
About 60 tests had used a short timeout to leave a request behind, which showed the need for `--no-wait`.
