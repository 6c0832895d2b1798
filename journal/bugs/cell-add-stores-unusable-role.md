# A failed `cell add` replaced a working DSN

**Found by** the independent check of the operator's tools. A cell had a superuser's DSN, and `cell add` was repeated with a prepared role. It failed, but the controllers had lost the cell, which refused direct clients after its next restart.

**Cause.** The DSN was stored before anything had tested the role's access to the existing fence.

**Fix.** `cell add` first refuses a role that lacks the privileges of the fence's owner.

**A wrong guess.** `REASSIGN OWNED` from the cell's role seemed to be the remedy. The command then still failed after it had stored the DSN, because the superuser's event triggers run as the cell's role. A cell that has those now refuses every other role without superuser.

**Test.** `test/bugs/operations/cell-add-with-prepared-role-disables-cell.sh`.
