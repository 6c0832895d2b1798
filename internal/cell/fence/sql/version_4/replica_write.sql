-- When an application first wrote a linked table in replica role, in seconds since 1970. See has_replica_writes.
CREATE SEQUENCE IF NOT EXISTS cellshift.replica_write MINVALUE 0;
