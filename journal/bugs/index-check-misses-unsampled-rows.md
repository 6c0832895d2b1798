# The check of an index's settings missed rows outside its sample

**Found by** the fixer of [the first bug](index-depends-on-client-settings.md), as a limit of that fix.

**Symptom.** After a cutover, an index scan missed a row in a small partition, a row that was written after the gates, and rows whose function read a custom parameter.

**Cause.** The check evaluated 32 pages of the largest partition under four parameters, looked up 100 rows, and skipped NULL entries. A custom parameter that the owner lacks gives exactly those.

**Fix.** A gate scans all of the tenant's rows, throttled and beside the rounds. From its start each round checks its keys, the final one too. A batch is evaluated under the owner's settings and four variants of seven parameters. If a result differs or a variant fails, or a function's source reads a parameter that its definition does not set, every row must be found in the source's B-tree. Otherwise the cutover waits. The sample remains in preflight, to refuse early.

**Rejected.**
- Looking up every row of every such B-tree needs no variants. But SQL cannot search by the heap's location, so one row of a boolean function reads half the table, also in the pause.
- Refusing every function without `SET` would refuse the common wrapper of `unaccent`.
- A check in the verification of chunks would miss an index that is created later, and would stop a reverse job.

**Wrong first try.** The lookup requires that no filter of its plan names the searched value. Its own selection of NULL patterns was such a filter, so correct indexes were refused.

**Two faults of this fix,** found by its tester. The JSON key `'current_role'` counted as the keyword, so constants and comments are now removed first (`word-in-index-function-prevents-move`). And a value that 4 million rows shared made each round too slow for a cutover, without a remedy in the status (`index-lookup-of-frequent-value-prevents-cutover`). A round's lookup now ends after 500,000 entries, and the cutover asks for `ALTER FUNCTION ... SET`, even if the entries are right.

**Cost.** Only for tables with such an index: five evaluations of each row before the cutover, again after a mover's restart, and four more round trips beside the final round.

**A parameter of a C function** showed in neither a variant nor the source (`index-entry-depends-on-parameter-of-c-function`, `index-entry-depends-on-parameter-of-extension`). `quote_all_identifiers` is now a variant. And every row of every such B-tree is looked up after all: the lookup reads at most 100 entries of a value, and only a shorter list without the row is a violation. That costs three more transactions for each batch, also beside the final round. Its tester found a false refusal: `GROUP BY` used the equality of `citext`, and the lookup that of `text`. Rows are now grouped by their binary value (`index-with-citext-column-blocks-move`).

**A parameter of an extension in another kind of index,** or in a predicate, had no lookup to show it (`hash-index-entry-depends-on-parameter-of-extension`). SQL cannot read an index's entry for a given row, and refusing every function that calls an extension would refuse the usual trigram index on `unaccent`. So the parameters of each extension whose function or operator the source names are now varied too: both Booleans, four labels of an enum, and the least and greatest number. They appear in `pg_settings` only once a call has loaded the library, which costs one more evaluation and transaction for each batch of such an index.

**That fix exposed an older fault.** The B-tree of `index-entry-depends-on-parameter-of-extension` now took the lookup for known dependencies, and that script failed. That lookup accepted a row if the scan for any value of the batch had returned it. So an index on the hour, written in another time zone, passed. It now compares each location together with its value (`entry with another row's value` in `TestIndexesThatDependOnSettings`).

**What remains.** A dependency that is in neither the variants nor the patterns, in a predicate, in another kind of index, or with a value of 100 entries or more: an extension's string parameter, or a lookup by name (`hash-index-entry-depends-on-lookup-by-name`, an expected failure). No list of them is complete.

**Test.** `index-entry-of-rare-row-uses-owner-settings.sh` and `index-entry-of-late-row-uses-owner-settings.sh` in `test/bugs/documented`; `TestIndexesThatDependOnSettings`.
