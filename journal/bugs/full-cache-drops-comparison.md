# A full cache dropped the comparison of a local row

**Found by** an independent test. A tenant referenced 101,000 `immutable` rows and one `local` row. It updated the latter, the cutover did not wait, and the tenant read the old value.

**Cause.** One limit of 100,000 covered both the cache of resolved keys and the keys that the pause compares again. A key beyond it was dropped from both.

**Fix.** The keys of `local` and built-in rows have their own limit, and are never dropped. One beyond it is a violation, which `move plan` reports with its remedy.
The other keys only save a lookup: the fence records changes of `reference` rows, and rounds read those of `shared` rows.

**Rejected.** Without a limit, each attempt would pause the tenant and time out: 95,000 keys already need a pause of 1.6 s. A trigger on `local` tables would slow every write to them, and that is what `reference` is.

**Cost.** A tenant that references more than 100,000 `local` or built-in rows is now refused. Before, it moved without that check.

**Test.** `TestFullCacheKeepsTheComparisonOfALocalRow` and `TestMoreLocalRowsThanAPauseComparesAreRefused`. They replace a script that needed a tenant of 100 MB and polled the source's activity.
