# A migration of a column or label outdated the rules

**Found by** the independent checks of migrations and of the documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| After a renamed enum label, neither a new file nor a purge worked. After a dropped column and a controller's restart, sign-ups stopped. | The stored file no longer loaded, and the rule guard compared labels as text. | `classified_column` and `classified_label` record numbers and OIDs. `LoadSchema` and the guard follow renames, and omit what was dropped. A drop blocks new moves until the file is corrected. |
| The old cell accepted writes after an empty column took the owner column's name, or a shared table's key was converted. A dropped alternative left rows after the purge. | A rule follows a name, and nothing checked the new column. | While a tenant moves or has a copy, the event trigger refuses a statement that leaves rows without their tenant. |
| Prisma's replacement of an enum failed all writes. | Generated functions were named after type names, so sessions kept plans with a dropped OID. | The OIDs are part of the source and of the definition's digest. |

**What failed.** The check of replaced columns first ran at commit, in a deferred trigger, so that a migration could fill the column afterwards. The event triggers run the cell's code as a security-restricted operation, in which PostgreSQL refuses deferred triggers. That restriction protects a superuser's DDL, so the check runs after each statement instead. Its SQLSTATE is 40002 because the installed event triggers turn every error outside class 40 into a warning.

**Rejected.** Binding the owner column by number alone: the usual widening of a column swaps names on purpose.

**Cost and limits.** Two more queries per schema load. During a move, a migration must fill a new column before that takes a rule's name, and such a statement scans the table. Cells without event triggers have no such check. Writes to a table fail, with an error, from the rename of a label in its rule until the next reconciliation. A file whose rule has lost every alternative still does not load, but its replacement is accepted.

**Test.** `internal/cell/fence/followed_names_test.go`; in `test/bugs`: `migrations/renamed-enum-label-*`, `replaced-enum-*`, `sign-ups-stop-*` and `shared-key-conversion-*`, and `documented/swapped-owner-*` and `dropped-alternative-*`.
