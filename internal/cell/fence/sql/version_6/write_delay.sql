-- A move's back-pressure. row_delay is zero while there is none, and total_duration is how long it has been in effect.
CREATE TABLE IF NOT EXISTS cellshift.write_delay (
    tenant text COLLATE "C" PRIMARY KEY,
    roots oid[] NOT NULL,
    row_delay interval NOT NULL,
    renewal_time timestamptz NOT NULL,
    total_duration interval NOT NULL
);
-- The union of get_process_bit of the delayed tenants' writers for which another session waits. Unlike a row, it needs no new snapshot.
CREATE SEQUENCE IF NOT EXISTS cellshift.blocking_writers MINVALUE 0;
