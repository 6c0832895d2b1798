# A role that may dump the schema reads the unseal token (open)

**Found by** a review, and reproduced by an independent test. With the mover and the controller paused after the flip, the tables' owner unsealed the source, and two cells accepted writes.

**Cause.** The target stores the token in `cellshift.lease`.

**No fix was tried.** A dump needs to read every table of the schema.

**Test.** `access/dumping-role-reads-unseal-token`, an expected failure.
