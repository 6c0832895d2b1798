-- Changes with each transaction in which an application writes to a linked table in replica role, which outdates the records in checked_foreign_key.
CREATE SEQUENCE IF NOT EXISTS cellshift.replica_write_count;
