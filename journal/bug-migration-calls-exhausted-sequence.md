# A backfill fails on the exhausted sequence of an old copy (open)

**Found by** a tester of histories.

**Symptom.** Under `cellshift migrate`, `nextval` of a moved tenant's sequence raises `2200H` on the old cell.

**Why it is not fixed.** A sequence has one state for all sessions, and `nextval` fires no trigger. Restoring the position for the migration would let a stale connection repeat a number of the new owner, which is a wrong answer in place of an error. Purge the copy first, or add `cellshift.is_owned` to the backfill.

A transaction could restore the position for itself alone, with `ALTER SEQUENCE ... RESTART`, and exhaust it again before its commit. That needs a statement trigger before every `UPDATE` of every fenced table, and would still miss `SELECT nextval`. It was only reasoned.

**Test.** `core/migration-fails-on-exhausted-tenant-sequence.sh` is expected to fail.
