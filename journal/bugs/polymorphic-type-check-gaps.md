# The check for new polymorphic types had gaps

**Found by** the independent checks of migrations and of the documented limits. In the first two cases a move succeeded and left a row on the source.

| Cause | Fix | Test in `test/bugs` |
|---|---|---|
| A table with any `column` alternative was not checked, and the rule for a type that names the root table is one. | Every alternative with one condition is checked. If another rule can give the rows a tenant, only a row without one blocks. | `preflight/later-polymorphic-type-is-not-checked.sh` |
| Without an index on the type column, the gate read only both ends of the table. | It reads the whole table. | `preflight/polymorphic-type-in-middle-pages-stays-behind.sh` |
| The printed rule had the new alternative first, which `tenancy apply` refuses during a move. | It is appended. | `preflight/printed-polymorphic-rule-is-refused.sh` |

**Cost.** Each evaluation of the gates scans a polymorphic table without such an index, or with another rule and an undeclared type, unthrottled, and no round runs meanwhile. Not measured.

A type whose first row commits after the gate, and one that is not named after a table, are in [boundary-writes-sampled.md](boundary-writes-sampled.md).
