# A rule with 50 parent columns failed `cell add`

**Found by** an independent test: `functions cannot have more than 100 arguments`.

**Cause.** A trigger passes the old and the new value of each column that the fence reads as a parameter.

**Fix.** Above 44 such columns it passes `OLD` and `NEW`, as it does for a column of a user-defined type. While the cell has assigned `shared` rows, such a table's writes take the general path instead of looking up each reference.
A first attempt counted only the columns of one call, but the trigger's callee has those of all calls.

**Cost.** None for a table with fewer columns. That of a wider one was not measured.

**Test.** `test/bugs/references/many-parent-columns-fail-cell-add.sh`.
