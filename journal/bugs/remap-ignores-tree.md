# A remap ignored a table whose rule is a tree

**Found by** a tester.

**Symptom.** The table had `remap: true`, and the move failed with a collision on its key.

**Cause.** A remap excluded every column that the rule reads, and the walk of a cycle reads the key.

**Fix.** It excludes only the columns of the rule's alternatives and conditions. It costs nothing.

**Test.** `test/bugs/remap/remap-ignores-table-with-tree-rule.sh`.
