# A deep tree takes at least quadratic time (open)

**Found by** an independent test: a chain of 500 rows under a `parent` rule took 11 s to move, and one of 1,000 took 68 s.

**Cause.** The tenant's rows are listed from the top, but about eight statements of a move then walk from each row to the root: the copy's searches for attached and for dangling parents, and the checks of references.
A chain of 120 rows needs 58,586 lookups, and the same rows in chains of 3 need 1,646. The walk's list of visited rows adds a cubic term.

**Why it is open.** The walk is one function, which the fence's triggers use too. PL/pgSQL has no storage for the duration of a statement, and a setting cannot be assigned in a parallel plan, so it cannot keep results.
Each of those statements needs a form that resolves a whole range at once. That was not attempted.

**Test.** `test/bugs/references/deep-tree-takes-quadratic-lookups.sh`, an expected failure.
