-- The result of the last read of the lock table for a router: see holds_advisory_lock. Unlike a row, it leaves no dead versions, and its change needs no commit.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS cellshift.lock_scan MINVALUE 0;
