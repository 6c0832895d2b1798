# A read through a new view returns an exhausted sequence's position (open)

**Found by** a review. `sequences/indirect-read-returns-exhausted-sequence-position` had failed on a loaded machine, and its new wait for the coordinator's analysis excluded the period in which it failed.

**Cause.** A router repeats a read that spans a cutover only if it knows that the statement reads a `tenant` sequence. It learns of a view from the analysis, which follows the DDL by seconds.

**No fix was tried.**

**Test.** `intermittent/new-view-returns-exhausted-sequence-position`, an expected failure in 3 of 3 runs.
