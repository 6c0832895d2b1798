# A key without a root row was unusable after its cell was added again

**Found by** an independent test. After `cell remove` and `cell add`, `tenant create` refused such a key, and said to add that cell again.

**Cause.** `cell add` claims only the keys of root rows, and `tenant create` refused every key that had once had an owner.

**Fix.** `tenant create` accepts a released key without an old copy on the cell that has owned it, once that cell is ready again. Before that, the cell can have a root row with the key.

**Cost.** None.

**Test.** `sign-ups/key-without-root-row-is-lost-with-cell-remove`.
