# `cell remove` stopped halfway after the superuser's password had changed

Found by the independent check of the operator's tools. The check before a removal logged in only as the cell's role, and the last step as the superuser. The cell then stayed in the state `removing`, in which `cell add` takes no new DSN.

The check now tries both logins before it changes anything, which costs one connection. The test is `operations/cell-remove-stops-halfway-after-password-change`.
