-- A transaction that passes the read guard of an exporting tenant holds an ACCESS SHARE lock on this table.
-- A row lists the transactions that were open after the tenant's export began, which can have passed it without that lock.
CREATE TABLE IF NOT EXISTS cellshift.export_reader (
    tenant text COLLATE "C" PRIMARY KEY,
    epoch bigint NOT NULL,
    timeline integer NOT NULL,
    identifiers text[] NOT NULL
) WITH (vacuum_truncate = false);
